# A busy host answered too few handshakes

A model found it, testing [the whole network](../whole-network.md#the-third-answer).

**How it showed.** Hosts that restarted under a full load turned away up to 14,000 calls a second, and payments timed out for a minute. That was seen once.

**Cause.** Probably this: a worker [answered four calls](../busy-voters.md#handshakes-took-the-core) in each turn of the loop, however long that was. With turns of 50 ms in virtual time, it answered 72 of 500 in 0.9 s.

**Fix.** After a turn, calls also get a quarter of the time that they waited for it. The outage itself has not been repeated, with or without this, so that may not be all of it.

**Cost.** On one core, a crowd's handshakes can take a fifth of the time, however long the turns are.

**Test.** `TestAHostWhoseTurnsAreLongStillAnswersACrowdsCalls`.

## What is open

It was not all of it. A model then showed such an outage on the virtual clock, where handshakes cost nothing and each packet costs a host a fixed time. Phones wake to pay 100 times a second, and one host of three is down for 4 s. Each row is one run.

| A packet takes | Paid within a second, with no restart | From 4 s after the host's return, for 28 s |
|---|---|---|
| 0.5 ms; 1 ms | Not run | 100% |
| 1.5 ms; 1.9 ms | 100% | 0% |
| 2.2 ms; 2.3 ms | It fell to 0% by itself in four runs of six | Not run |

A restart that took no time did no harm at 2 ms. So the trigger is the payments that gather, or the load that the other two hosts take on. The likely cause of its lasting is that resends keep the sockets full, so that every packet is read too late. That was not traced.
A host can't shed a packet for less than it costs to read, so the relays would have to pace its callers. That has not been built.

`TestBusyHostsRecoverSoonAfterOneOfThemHasRestarted` is expected to fail.
