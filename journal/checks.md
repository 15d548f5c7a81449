# Checks that SQLite skips

**The problem.** SQLite takes a `CHECK` for a fact about its row, and skips it wherever that fact can't have changed. Here a check may call `strand_member()`,
and the manual offered `CHECK (author = strand_member())` as the way to sign rows. The [audit](audit.md) closed one shortcut, and left two as "SQLite's meaning". Tests of each route showed what a member could do:

| Route | Before |
|---|---|
| `UPDATE notes SET body = 'I owe eve'`, also by upsert, `UPDATE … FROM`, a trigger or a cascade | **Committed, under the author's signature** |
| A trigger's `INSERT INTO signed SELECT * FROM drafts` | **Copied another's rows,** with or without a row id |
| Importing a file whose rows were written with `ignore_check_constraints` | Accepted. Updates and copies then carried the bad rows on |
| `PRAGMA integrity_check` by anyone but the author | Called the strand damaged |
| Generated columns, chained or resting on the row id; `REPLACE`; an automatic row id; `ADD COLUMN` and `ADD CONSTRAINT` | Sound. A check of the row alone was never skipped wrongly |

## Options

| Option | Why not, or why |
|---|---|
| Refuse `strand_member()` in a check | Sound, but schemas that use it would stop taking writes, and it is the shortest way to sign a row |
| Put a `WITH` before the statement (what there was) | A trigger is compiled from its stored text, by a parser of its own |
| Set SQLite's flag for counting rows, which turns the copy off | Every write then returns a row, and this build omits the pragma |
| Recheck changed rows after the statement, or by temporary triggers | Our own parser would decide what a check says, and `OR IGNORE` would change its meaning. Every write pays |
| **Decline both shortcuts while SQLite compiles** | SQLite still evaluates its own checks, and nothing is added at run time but them |

The copy asks the authorizer first, and falls back to an ordinary insert if told to ignore. Its arguments are those of any `SELECT`, so we look at which function asks.
For an `UPDATE`, SQLite walks each check with a callback that is in the module's table of pointers, and ours answers that the check names a changed column.
The same callback serves expression indexes and generated columns. Answering yes there too would rewrite those indexes at each update, so it also looks at its caller.

Both rest on the names of SQLite's functions, and the second on one offset. `checks_test.go` fails if an upgrade moves them.

**The price.** Looking at the stack costs only a statement that isn't cached: 9.7 µs became 15.8 for a point query with its value in its text, and 6.7 became 23 for an update of a table with a check (one run, on a shared machine).
A table of signed rows can no longer be updated by others at all, which is what PostgreSQL does. And `INSERT … SELECT *` between tables with generated columns, which SQLite accepts only by way of the shortcut, now needs its columns named in a trigger too.
