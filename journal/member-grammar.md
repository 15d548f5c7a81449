# What a member may write

The guards began as a list of what was forbidden, and a model found four ways past it in an hour. So we went through SQLite's grammar for `INSERT`, `UPDATE` and `DELETE`,
and asked of each clause whether it can make a trigger run more or less often than the rows change, or change what a trigger sees. *Restricted* means without `write`.

| Clause | Can it? | Rule |
|---|---|---|
| `WITH` | No. Triggers and views are resolved apart from it, and the target is never a common table | Allowed |
| `OR ABORT`, `OR ROLLBACK` | They override a trigger's own clauses, but only by failing | Allowed |
| `OR IGNORE`, `OR FAIL` | They let a trigger's statement fail while the rest stands | Need `write` |
| `OR REPLACE`, `REPLACE`, a table's `ON CONFLICT REPLACE` | They erase rows without delete triggers | The first two need `write`. Erasing past a trigger [needs `schema`](bugs/replace-skips-guards.md) |
| Schema name, alias, `INDEXED BY`, `NOT INDEXED` | No. They change at most the order of rows | Allowed |
| The list of columns, and `SET` | They can name the row id, or FTS5's command column | Need `write`, [judged by the value](bugs/skipped-row-takes-ids.md) |
| `VALUES`, `SELECT`, `DEFAULT VALUES` | `SELECT *` may copy whole records, past checks and with their row ids | That shortcut needs `write`, and [the checks follow](bugs/rebuild-renumbers-rows.md) |
| `ON CONFLICT … DO` | It runs `BEFORE INSERT` triggers for a row that isn't inserted | Needs `update:` too |
| `FROM` | On a view it [repeats a row](bugs/update-from-repeats-trigger.md) | Restricted members may use it on ordinary tables only |
| `WHERE`, subqueries | No. They only read | Allowed |
| `RETURNING` | It runs between a row and its AFTER triggers, and [can stop there](bugs/returning-skips-trigger.md) | `RAISE` is refused, and any failure undoes the statement |
| `ORDER BY`, `LIMIT` on `UPDATE` or `DELETE` | This build has neither | A syntax error |

A parser of our own that accepted only the allowed forms was weighed. It would have to follow SQLite's expressions too, and where the two disagreed ours would be the weaker.
So the engine reads only the outermost clauses, and checks that SQLite's authorizer saw the same target. A new version of SQLite that adds a clause needs a row here.
