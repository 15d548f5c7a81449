# A phone with a fast clock moved a new or recovered strand's time on for good

A model found this, from reading.

**How it showed.** A phone that was two days fast ran `create --pool`. The hosts took over, and the strand's time stayed two days ahead. `recover` did the same.

**Cause.** The phone is the only voter for a moment, and the strand's time never goes back.

**Fix.** While the device that has created a strand for hosts, or recovered one, is its first and only voter, a clock that is over a minute ahead of every relay's is treated as one of two that disagree. The strand goes by the earlier, since a lag mends itself. A phone with no relay of its own uses the clocks that it read while it looked for the pool.

Cost: if all the relays are slow by over a minute, the time lags until another device votes or the node restarts. An only voter's clock is still trusted after a restart, or with no relay's reading.

**Test.** `TestAFastPhoneThatBeginsAHistoryDoesNotMoveItsTimeOn`.
