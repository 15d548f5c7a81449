# Spare reservations

A member should commit if it shares one running relay with a majority. But a voter was at only two relays, so a phone that could use neither, or knew only a third, was cut off.
And the voter didn't notice when a third relay restarted and lost its records.

| Option | Why not |
|---|---|
| Relays save records on disk | It cures only the restart |
| A lost phone leaves a note at its relay, and voters look for notes | To be quick they must look about as often as they would ping |
| Storage reserves at every relay, as a hub does | 25,000 strands may have 75,000 storage devices, and every relay would be full, with no place for a latecomer's home |
| A relay forwards to any device that is connected | It would empty `--max-reservations` of meaning. It now does so for storage that has had to go without a spare |
| A spare reservation at every other relay, given only while half the places are free | Built first. The relay needed no mark of which were spare, but [cut members off](bugs/crowded-relay-gives-no-spare.md) with half its places empty |
| **A spare reservation at every other relay, which gives way to a home** | Chosen |

Each ping asks again, so a spare that has given way comes back by itself once there is room.
An earlier relay reads the new value as "don't reserve". The connection still shows its restarts.

Callers are unchanged: they ask the likely relays, and the rest only when [the search widens](widening-searches.md).
`status` goes on calling only the home and the standby reserved, since only those can be counted on.
