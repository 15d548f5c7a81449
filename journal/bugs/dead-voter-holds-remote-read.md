# A voter that died amid a large result held the read for a minute

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A read of 8 MB got `no_quorum` after 62 s, with a majority serving.

**Cause.** The one promise covered the whole transfer, and by its end the reader's patience had run out, so it asked nobody else.

**Fix.** A promise lasts 3 s, and each starts the patience afresh. See [silence](../remote-silence.md).

**Cost.** None.

**Test.** `TestAnotherVoterIsAskedWhenOneDiesAmidALargeResult`.
