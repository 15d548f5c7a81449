# The upgrade changed the values of an added column

A model found it, testing the operator's tools (`tops`). The move to SQLite 3.55 caused it.

**How it showed.** An earlier release had run `ADD COLUMN fee TEXT DEFAULT 0.00` on a table with rows. After the upgrade those read `'0.0'` for `'0.00'`. An index on the column then disagreed with its table, and deleting such a row failed as "malformed". Imports changed likewise, or were refused.

**Cause.** A row that is older than a column doesn't store it, and SQLite works it out from the default at each read. 3.54 gave the literal's text to the column's affinity. 3.55 makes a number of it first.

**Fix.** Every connection works that value out as 3.54 did (`internal/sql/engine/addeddefault.go`). Nothing stored changes, so all releases agree at every moment, and new rows get what they always did.

| Option | Why not |
|---|---|
| Rebuild the indexes | The values would still change |
| Quote the default in the stored schema | New rows would change, and reads would be wrong until a leader had done it |
| Write the value into each row | The same wait, and a large table doesn't fit in a commit |

**Cost.** It depends on the layout of SQLite's structures, so the tests must pass at each new version. Plain SQLite 3.55 reads such rows of an export as `'0.0'`, as it does those of any older file.

**The same kind.** 66 defaults in 9 kinds of column and 2 encodings were written by 3.54.1 and read by this release. These still differ:

| Default | 3.54 | Now |
|---|---|---|
| With a `CAST` of a literal, as `(CAST(1.50 AS TEXT))` | `'1.50'` | `'1.5'` |
| `-'inf'`, or in UTF-16 a negated blob | 0, or its digits | Minus infinity, or 0 |
| `-0.0`, or the least 64-bit integer with a point, in a numeric column | | An equal number of the other type, in new rows too |

The leader checks and rebuilds the indexes of a table with either of the first two. The third leaves indexes sound.

**Since closed** by [the quarantine](../quarantine.md). Those values changed, and so did an unquoted decimal in a file that plain SQLite 3.55 made. The change to `CAST` is inside one function of SQLite, where nothing can be intercepted, and a strand has no record of which version added a column.

**Tests.** `TestARowThatIsOlderThanItsColumnKeepsItsValue`, `TestAnIndexOnAnAddedColumnStaysSoundAndImports` and `TestAScrubRebuildsAnIndexOnADefaultThatHasChanged` fail without the fix. `TestEachUseOfADefaultForANewValueTakesItForANumber` guards new rows.
