# A stored string in double quotes blocked every rename

A model found it by reading, and a test repeated it.

**How it showed.** Once an earlier release's `ADD COLUMN` had stored `CHECK (state IN ("new"))`, no table or column of the strand could be renamed.

**Cause.** SQLite parses every definition again for a rename or a dropped column, under the connection's rule that such a word is a column.

**Fix.** Those statements run with the rule by which a stored schema is loaded. They add no text of their own that could hold such a string.

**Cost.** None.

**Test.** `TestAStoredQuotedStringKeepsNothingFromBeingRenamedOrDropped`.
