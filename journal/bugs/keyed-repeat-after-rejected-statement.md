# The exact repeat of a transaction that had survived a rejection was refused

A model found it by reading, and a test then showed it.

**How it showed.** A keyed transaction caught a failed `CHECK`, went on, and committed. In its repeat that statement gave `invalid`.

**Cause.** A rejected statement [asks for its key's outcome](keyed-update-repeat.md), since the first attempt may have spent the balance. The answer didn't say that the first attempt had met the same rejection.

**Fix.** A commit leaves a row for each failed statement, named by a hash of all that had been sent and shown by then. The question carries that hash, and if it has a row the repeat goes on.

**Cost.** A small row for each of the first 16 failed statements of a keyed commit. A later one is `invalid` in the repeat, as is any that an earlier release committed.

**Test.** `TestAKeyedRepeatGoesOnFromARejectionAsItsFirstAttemptDid`.
