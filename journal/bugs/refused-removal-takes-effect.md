# `hosts remove` said "Nothing was changed", and had taken the storage

Found by a model, in the part `operator`.

**How it showed.** A voter was removed while another was down. After 30 s the answer was `overloaded`. When the other came back, there were two voters.

**Cause.** Removing a voter takes two commits, and the second's error was returned as it was.

**Fix.** Once the first may have been made, any failure is `unknown_outcome`, and says how to finish or undo the removal. Giving the storage back was the other choice, but that can fail too, and would undo what an admin who is locking out a thief wants.

**Cost.** This `unknown_outcome` has no id, since the outbox has nothing to settle.

**Tests.** `TestARemovalThatHasOnlyBegunSaysSo`.
