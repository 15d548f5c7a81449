# Telling whether an undo would harm a later commit

**Problem.** `undo` compared a commit's values with the present ones, and read the log only for [row ids that were given again](changelog.md#row-ids-that-are-given-again). Models lost data by it in four ways: a value that had been written again, an added column, a name that another table had taken, and a later trigger.

**Decision.** Each step records a [footprint](../docs/formats/history.md#footprints): the rows and columns that it overwrote or deleted, and the tables that it redefined. An undo claims its commit's values. The device checks the claim against the log up to a position, and the leader checks it from there. One comparison has replaced the three checks of row ids.

The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| Refuse after any later write to the table | It could never mend a limit beside a balance that moves |
| Refuse after any later change of the schema | One new index or unrelated table would end all undoing |
| Derive it from each step's rows | A write of the same value has no row, and a large commit would cost a walk back through the pages. A later step of an earlier release therefore [bars every undo](bugs/undo-erases-an-old-releases-later-commit.md) |
| One range for each table and column | Keys are hashed, so a range would hold nearly all rows, and any payment would overtake any undo |
| A version in each row | It changes what users store |

## What it rests on

- SQLite's hook doesn't say which columns an `UPDATE` assigns, but the authorizer does, when the statement is compiled. It names the trigger, but not the statement within that. So all of one trigger's assignments to a table count for each row that it may have updated. At first all triggers' counted, and one that never fired barred the manual's own example.
- An undo's own footprint is its claim, since it may set whole rows aside to write one column.
- Insertions are left out. A key is free only after a deletion, which is in a footprint, and a row that is still there fails the comparison of values. So a bulk import blocks no undo.
- A patch of over 8,192 ranges becomes one range, and writes that were rolled back stay in. Both can only refuse too much, and the refusal then says "may have".
- The leader keeps its footprints for a few minutes, and at most 4 MiB of them. An undo that was checked before those reads the log further.

An earlier release's device sends no claim, so a leader of level 3 refuses its undo. An earlier release's leader takes a claim for every row id, and so makes its own checks in full.
