# Ctrl-C split a transaction in the shell

A model found this, in the part `connectors`.

**How it showed.** In `.queue` mode a user typed `BEGIN` and a debit, cleared a mistyped line with Ctrl-C, and typed the credit. That committed alone.

**Cause.** A queued transaction exists only as the lines typed so far, and Ctrl-C dropped them all without a word.

**Fix.** If the finished statements leave a transaction open, they stay, and the shell says so. That also covers a `BEGIN` on the line of an unfinished statement, in any mode. Any other finished statements that are dropped are named.

**Cost.** None.

**Test.** `TestCtrlCKeepsTheStartOfATransaction`.
