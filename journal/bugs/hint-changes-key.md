# The command that repeats a lost write could hold another key

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `RENAME-FEE-7` was printed as `REdev-FEE-7`, and a `$` was expanded by the user's shell. Following the hint committed twice.

**Cause.** Every `NAME` in a hint was replaced, and the key was quoted for Go.

**Fix.** Only the fixed hints have `NAME` replaced. The key and the name are quoted for a shell, and a key that can't be shown as it is isn't printed.

**Cost.** None.

**Test.** `TestTheCommandThatRepeatsAWriteHasItsKey`.
