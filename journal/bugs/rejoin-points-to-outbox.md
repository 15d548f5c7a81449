# An interrupted `join` pointed to the outbox

A model found it by reading, and a test then showed it.

**How it showed.** The error said that the outbox would show whether an id had committed. It never did.

**Cause.** Every doubt had those words, though a request that is harmless to repeat is not recorded.

**Fix.** Such a doubt has no id, and says to try again.

**Cost.** None.

**Test.** `TestARejoinInDoubtDoesNotPointToTheOutbox`.
