# A near relay hid the rollback that a distant one could show

A model found this, in the part `mark-fixes`.

**How it showed.** An only voter's near relay was down during a payment. Its disk went back, and it booted with both relays up, the other at a round trip of 1.2 s. For a second a fresh read lacked the payment, and the same credit was spent again.

**Cause.** The network judges a relay by the quickest, and so gave the first question up after 1.05 s. The relay then counted as tried. Nor would the voter have waited over 2 s for that, once another had shown a mark. The first guess, a handshake before the reading, was wrong: they travel together.

**Fix.** An only voter waits until each relay has been tried. A first try lasts 2 s whatever the network says, and 6 s if the relay has been heard by then.

**Cost.** An only voter starts at the pace of its slowest relay within 2 s: up to 6 s, and 3 more after a crash. A relay that refuses it, or is dead, holds a start up for the whole 2 s. On real processes, with one relay, the first write after a reboot takes 10.7 s at 1.2 s as it did, 13.1 s at 1.5 s (10.9 before), and 16.3 s at 1.9 s (12.9). Each is one run.

**Tests.** `TestAnOnlyVoterAsksADistantRelayThoughANearOneHasAnswered`, and `TestALookupSaysThatItsRelayIsOnlySlow` for the network's part.
