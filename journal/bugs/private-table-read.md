# A private table could be queried

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A reader named one by a string, joined it with `USING`, and got its values.

**Cause.** The screen compiled the statement with such strings renamed, and relied on the new name being missing. The statement supplied it as a common table.

**Fix.** That trial is gone. A statement with such a string is judged by the tables that its code opens, as one that uses an old view already was.

**Cost.** None.

**Test.** `TestAPrivateTableHasNoOtherName`.
