# The guide's recovery file lacked the address

A model found this, in the part `user`.

**How it showed.** Step 3 of docs/going-live.md left only the key in a file that was said to have the address too.

**Cause.** `recovery-key` prints the address as advice, on standard error.

**Fix.** The guide adds the output of `strandline address`. Printing both on standard output would break scripts that read the key from there.

**Cost.** None.

**Test.** The guide's commands are run by the test of the docs.
