# `export --at` through an older node wrote the present state

A model found this, in the part `backups`.

**How it showed.** After a package's upgrade, the new command asked a node of the third release for position 2. It succeeded, and the file had the latest rows.

**Cause.** That node ignores a parameter that it doesn't know, and the client didn't compare the reply's position with its own.

**Fix.** It compares them before it writes anything, and says `upgrade_required`.

**Cost.** None.

**Test.** `TestAnExportOfAnotherPositionThanWasAskedForIsRefused`.
