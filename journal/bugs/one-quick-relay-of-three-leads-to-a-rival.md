# One quick relay of three leads a pool's address to a rival

A model found this, in the part `last-fixes`.

**How it showed.** Three former hosts started their backups, and that of one relay, while the true hosts were paused. The other two relays had the true records, and answered in 2.4 s. The app's new strand went to the former hosts. So it did when those two relays had merely restarted.

**Cause.** The search stops a second after the first pool that it finds. And the voters' records are kept in a relay's memory, for three days.

**Fix.** None yet. A search that waited for half of the address's relays would still work beside a dead one of three, and the records could be lasting ones. Neither has been built.

**Cost.** The first would stop `create --pool` once over half of an app's built-in relays have gone. The second takes places that storage devices' marks need.

**Test.** `known-issues/pools/one-quick-relay-of-three-leads-to-a-rival.py` is expected to fail.
