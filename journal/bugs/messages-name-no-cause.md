# Two refusals didn't name their cause

A model found it by reading.

**How it showed.** Against an earlier release's node, `export` and `restore` said that the API had no such route. Restoring a UTF-16 file gave SQLite's error about attached databases.

**Cause.** Both errors were passed on as they came.

**Fix.** Each now says what is wrong, and what to do.

**Cost.** None.

**Test.** `TestANodeThatLacksARouteIsSaidToBeOlder` and `TestRestoreNamesAnotherEncoding`.
