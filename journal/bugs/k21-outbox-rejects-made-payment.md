# The outbox said `rejected` of a keyed payment that was made

A model found this, in the part `clients`.

**How it showed.** A payment got `unknown_outcome`, and its doubt was settled as rejected. The client repeated it under its key, and it committed. The outbox still listed the key as rejected.

**Cause.** Settling a doubt leaves its key free, on purpose, and nothing looked at the entry again.

**Fix.** When a device hears of a commit under a key, its rejected doubts with that key take that outcome, before the caller is answered. The leader gives the same if it is asked about the doubt again. A device can't hear of another's repeat, so the reason now speaks only of its own attempt.

Letting the rejection take the key would give one outcome everywhere, but would fail the very repeat that the error asks for.

**Cost.** A lookup in memory for each keyed commit, and one sync if it finds a doubt.

**Test.** `TestARejectedDoubtShowsTheCommitOfItsRepeat`.
