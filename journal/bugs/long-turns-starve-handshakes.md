# A busy host answered too few handshakes

A model found it, testing [the whole network](../whole-network.md#the-third-answer).

**How it showed.** Hosts that restarted under a full load turned away up to 14,000 calls a second, and payments timed out for a minute. That was seen once.

**Cause.** Probably this: a worker [answered four calls](../busy-voters.md#handshakes-took-the-core) in each turn of the loop, however long that was. With turns of 50 ms in virtual time, it answered 72 of 500 in 0.9 s.

**Fix.** After a turn, calls also get a quarter of the time that they waited for it. The outage itself has not been repeated, with or without this, so that may not be all of it.

**Cost.** On one core, a crowd's handshakes can take a fifth of the time, however long the turns are.

**Test.** `TestAHostWhoseTurnsAreLongStillAnswersACrowdsCalls`.
