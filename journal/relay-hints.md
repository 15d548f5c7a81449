# Relay hints

A strand's relays are listed in the strand, and changing the list takes a commit, which takes a relay. When a volunteer moved the only relay or changed its pass, every strand on it was stuck for good,
even with all its nodes restarted on the new address: `--relay` served only strands created afterwards. So was a phone that slept through an orderly replacement.

A relay is trusted with nothing, so any hint of one is safe to try. The question is where to put it.

| Option | Why not, or why |
|---|---|
| Add the hints to the strand's relays on that device | Members work out where a device is by hashing over the list. With one listed relay and three hints, a voter would live where nobody looks three times in four |
| Add them only while no listed relay works | A retired relay may work well, and lead to nobody |
| A timer that watches the relays of every strand | Idle strands have no timer, and need nothing until someone calls |
| **A second circle with the same peers, from when the voters are missed until a listed relay leads to them** | Kept. Homing is untouched, and a healthy strand pays nothing |

Another address with a listed relay's key is different. The key decides who lives there, so it moves nobody and is always used.

The first end-to-end test failed, and showed a second loop. A voter asks its relays for [its mark](disk-identity.md) before it votes, and starts its patience only once some relay or voter has answered.
With the listed relay dead and every voter restarted, none ever did. The mark is now also kept at the node's own relays.

The list is not mended from `--relay` by itself. An operator on the relay's machine may well give `127.0.0.1`, which works for it and for nobody else. `status` tells the admin what to add.
Two changes can't be wrong in that way, and a voter commits them: a successor that the relay itself names, and a pass that works at the very host that refused the listed one.
