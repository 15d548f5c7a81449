# A host whose socket overflowed was taken for dead

A model found this, testing [the whole network](../whole-network.md#the-third-answer).

**How it showed.** When 11,500 devices read at once, two hosts' kernels dropped 379,000 packets. Their readers got `no_quorum`, which sends a user to look for a dead server.

**Cause.** A host says that it is busy only to callers that it has heard.

**Fix.** It can still send. So it tells its relays that it is swamped, and for 0.6 s they tell each caller. A caller then takes it for busy, and resends only every 1.3 s.
The fellow voters could have spoken for it, but the same crowd swamps them too. Both frames are ones that earlier programs ignore.

**Cost.** A relay sends each caller up to two small frames a second for each such host. Only Linux counts a socket's overflows. The run at full size has not been repeated.

**Test.** `TestHostsWhoseSocketsOverflowAreNotTakenForDead`.

## A relay can forge it

A host that never reads a call can sign no answer to it, and the caller may have no key in common with it yet. A signed "I am swamped" could be replayed, since the caller's clock may be wrong by any amount. So the word is the relay's, or nobody's.
It changes only an error, and how long a read waits. It also held up `recover`, which now goes ahead once the admin names the voters as lost: `TestBusyVotersHoldUpARecoveryOnlyUntilTheyAreCalledLost`.
