# `recovery-key > FILE` on a full disk ended the old key and lost the new one

A model found this by reading.

**How it showed.** The key committed, and printing it failed.

**Cause.** Nothing tried the output first.

**Fix.** The command first fills, syncs and empties a new file, or tries any other output with an empty write. Printing the key before its commit would leave a dead key in the file after a refusal. If printing still fails, the error says to run it again.

**Cost.** None.

**Test.** `TestNoRecoveryKeyIsMadeUnlessItCanBePrinted`.
