# integrity_check called a sound strand corrupt

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** It did so on a device that had searched an FTS5 table, after another wrote to it.

**Cause.** FTS5 remembers its index's layout. A search checks whether that still holds, and its integrity check doesn't. Two plain SQLite connections show the same.

**Fix.** Each FTS5 table is read once before the check.

**Cost.** One query for each such table.

**Test.** `TestASearchTableIsCheckedAsItIsNow`.
