# The shell queued half of a transaction

A model found it, testing the clients and connectors (`clients`).

**How it showed.** One line of a pasted `BEGIN` … `COMMIT` had a no-break space. It got an error, and the other line committed alone.

**Cause.** When the text could not be split, the shell stopped gathering and forgot the `BEGIN`.

**Fix.** It finds the transaction's ends with `engine.Cut`, which never fails, and refuses the whole. It does so outside `.queue` too if the text with the `BEGIN` is faulty.

**Cost.** The error comes at the `COMMIT`, and not at the faulty line.

**Test.** `TestTheShellKeepsNoPartOfATransactionWhoseTextItRefuses`.
