# An only voter's gate kept callers waiting without end

The simulator's seed 237 failed: a payment got no answer in three minutes.

**Cause.** An only voter had lost its relays. While any write waited at its gate, it answered every device's check with `busy`, which restarts that device's 15 s limit. A write waits there some 3 s, but other writes and the outboxes' retries kept the gate occupied. So a caller whose transaction had passed the gate waited until the relays returned. In the seed it was a removed device's question about a key, which skips the gate.

**Fix.** The voter gives no answer to a check while its gate is occupied. The wait at the gate is shorter than the limit, unless a relay's round trip is about 4 s or more. A write that outwaits the limit there ends in doubt.

**Not chosen.** Saying `busy` only to devices that have a write at the gate. A device keeps one such word for all its transactions, so its new writes could still prolong an old one.

**Test.** `TestAWriteThatLosesItsRelayOnTheWayEndsThoughOthersKeepComing`. Without the fix, the write ended after 76 s, 15 s after the others had stopped.
