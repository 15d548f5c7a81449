# A stored check with a quoted string blocked ALTER COLUMN

A model found it, upgrading strands of the last release to the stricter rule for quoted names (`review-d`). No release had it.

**How it showed.** The last release stored `ADD COLUMN state CHECK (state IN ("new", "old"))` as it was written. After the upgrade, `ALTER COLUMN` of any column of that table failed with "no such column", and so did a copy into a table with such a check on the author.

**Cause.** Both run the table's stored checks as a query. That query had relied on the leniency that was taken from members' statements.

**Fix.** Stored checks are run as SQLite reads them when it loads the schema. A new definition is still resolved strictly first.

**Cost.** None that users see.

**Test.** `TestAStoredCheckMayHaveQuotedStrings`.
