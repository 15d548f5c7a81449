# The secret of last resort

Four kinds of device had no secret under which the voters still published: one with half a copy, one whose join had committed unheard, one that was emptied, and one that was removed.

| Option | Why not |
|---|---|
| Return the discovery key with the redemption's verdict, put it in tickets, and keep removed devices' keys | Three changes of format, and a joiner that sleeps before its verdict still has nothing. Nor has one that joined under an earlier release |
| Go on publishing under a used link's secret | It helps only the first two, and for how long? |
| A secret for each device, from its signature of consent, which the roster has and the device can make again | It covers all four, but multiplies a host's records by the strand's size. Every ex-member has those signatures anyway |
| **A secret that follows from the strand's id** | Chosen |

The id is in every link and ticket, and nowhere that a relay or a stranger can see. But a link that has expired keeps it, so the record gives away as little as it can:

- It names no relay, so a new pass doesn't reach an ex-member by it. The finder reaches the publisher at the relay where it found the record, by a [spare reservation](spare-reservations.md).
- Anyone with the id can file one. A publisher used to count as a peer at once, and so could have asked for a direct path and learned an address. It is now *unproven* until the roster or a council names it.
- A finder ignores any relay that such a record does name. At first it called them, so whoever had seen a link could have learned the addresses of members who looked for the voters. A model found that by reading (`TestNoRelayIsTakenFromARecordOfLastResort`).
- The discovery keys stay, and come first. The [newest one's](bugs/removed-device-gets-the-new-pass.md) records name relays, which matters when a spare reservation can't be had.

Whoever holds an old link can crowd this tag as an ex-member can an old key's, and [the same limits](strangers-and-ex-members.md) apply.
