# Await said that a keyed payment had been rejected, though it had committed

A model found it, testing the clients.

**How it showed.** A phone's disk hung, and the repeat of a keyed payment got an id that ended in `-unrecorded`. After a restart, awaiting that gave "never reached a quorum, and now never will". The first attempt had committed.

**Cause.** Nothing but the id outlived the restart, so the leader was asked about that attempt alone, as in [an earlier fault](doubt-ignores-key.md). Only the error's prose said so.

**Fix.** Such an id carries its transaction's key and digest, so it is settled as a recorded doubt is.

**Cost.** The id is longer, by about 20 characters and four thirds of the key, and shows the key to whoever decodes it.

**Test.** `TestAnUnrecordedDoubtGetsItsKeysOutcomeAfterARestart`.
