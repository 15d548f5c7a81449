# A live query missed a table whose name wasn't UTF-8

A model found it, testing the clients and connectors (`clients`).

**How it showed.** It kept its first answer.

**Cause.** A commit names its tables in valid UTF-8, and the query didn't.

**Fix.** Both do.

**Cost.** None.

**Test.** `TestALiveQueryFollowsATableWhoseNameIsNotUTF8`.
