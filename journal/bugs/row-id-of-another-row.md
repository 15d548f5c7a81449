# The `libsql` package showed another row's id

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Inside a transaction, `lastInsertRowid` of an insert into a table with no `INTEGER PRIMARY KEY` was that of an earlier insert. A note was indexed under it, and a search found the wrong one.

**Cause.** The node sends null there, and the client keeps its last value. `libsql-client-go` shows 0.

**Fix.** Those clients get -9007199254740881, and a statement of theirs that holds that number fails, and names `RETURNING rowid`.

**What lost.** Giving and validating the hidden id: Hrana doesn't say whether the application looks at it, so all concurrent inserts with `uuid7()` keys would conflict. Sending 0 would still have stored a wrong reference.

**Cost.** The number is no error by itself, so a program that only displays it shows nonsense.

**Test.** `TestARowIDThatIsNotKnownCannotBeUsed`.
