# A script that ended in `ROLLBACK` was reported as committed

A model found this, in the part `user`.

**How it showed.** The dump of a damaged database ends in `ROLLBACK`. `sql` printed "committed at position 2", and had imported nothing.

**Cause.** A script runs as one transaction, which commits even if the script undoes its own. The command went by whether any statement writes.

**Fix.** It says "rolled back", or that only the rest committed, and `--json` has `rolled_back`. With `--queue`, a script that keeps nothing is not queued, as in the shell. Refusing such a script would have broken dry runs.

**Cost.** None.

**Test.** `TestAScriptThatRollsBackSaysSo`.
