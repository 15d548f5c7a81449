# Scripts, migrations and imports

The rule is that a script leaves what it would in the `sqlite3` shell, through every interface, or its user is told at once what can't work.
At `ae54dc6` a dozen ordinary inputs broke it in silence. Nearly all had one cause: SQLite keeps state on a connection, and a strand has only transactions.

| State | What went wrong | Now |
|---|---|---|
| `foreign_keys` | `ON` inside `BEGIN` worked, where SQLite ignores it. Generators write it there, so the next `DROP TABLE` cascaded | Ignored. That is always safe, since the commit checks every key |
| `foreign_keys`, on a stream that closes at once | Accepted and forgotten. `drizzle-kit push` then emptied child tables | Refused, as is a lone `BEGIN` |
| `legacy_alter_table` | Lasted for its own empty transaction | Kept by the stream or connection, in `engine.Session` |
| Temporary tables | Refused | Last for a transaction. One that hides a lasting table is refused, because later statements would reach the real one |

## A rebuild without BEGIN

With keys off and each statement committing alone, the state after `DROP TABLE parent` has orphans, and the commit's check refuses it.

- *Drop the check,* as SQLite does. Then one member's stray pragma leaves orphans in everyone's ledger. Not built.
- *Run the script as one transaction.* Chosen. `Session.Flattened` turns inner `BEGIN … COMMIT` into nothing and `BEGIN … ROLLBACK` into a savepoint, keeping statement numbers.
  Hrana's `sequence` tries that first too, which makes 100,000 statements one commit. If it is refused and needs no state, it runs again step by step, to keep the prefix that SQLite would.

Sent one statement at a time, such a rebuild still fails, with the foreign key's error.

## Where a script's transactions end

A transaction's end does more than keep or undo its writes: it checks deferred keys, ends `defer_foreign_keys`, and closes every savepoint. The rewriting dropped each of those in some shape.

- *Have the engine follow `BEGIN` and `COMMIT` itself.* Simplest, but a leader of the last release would refuse every such script during an upgrade.
- *Mark the ends with comments.* Chosen. An older leader ignores them, and the usual `BEGIN … COMMIT` is the same program as before, so its key still matches.

In SQLite a statement outside any transaction is one of its own, and is marked so too. A script with no `BEGIN` or `SAVEPOINT` is the exception. It has always been one transaction here,
migrations rely on that when they defer their keys, and marking it would change the program of nearly every keyed script. All that it gains is to pass where the shell would stop at a key that the script goes on to mend.

## Double-quoted strings

Most builds read `SET colour = "blue"` as a string, and scripts rely on it. Switching that on is one call, but ORMs quote every name: after a migration, an old app's
`SELECT "dropped"` would return the word, and a rebuild would copy it into every row. We first allowed it wherever a plain value stands, which [was not enough](bugs/queued-write-misreads-column.md). It is now a string only where no column can have gone.
SQLite's error gives the offset, and the engine requotes that token and compiles again. Rows of `VALUES` are done in one pass, since no column is in scope there.

A trigger's body gives no offset. An import lets SQLite requote the whole schema, which it does on any `RENAME COLUMN`. A transaction is refused at its commit, by name.

## Finding what can't work

SQLite loads a schema without resolving it. A list of known problems (FTS4, collations, functions) would never be complete, so an import compiles a use of each object:
an insert for a table, with foreign keys on, three writes for a trigger, a select for a view. A view that is broken in SQLite too passes. `'localtime'` fails only when it runs, so it is found in the text.

Refusing was chosen over a warning because `Create` has no place for one that a program would have to notice.

## Hiding the system's tables from tools

`drizzle-kit` offered to drop `strand_members`. The authorizer can blank a column but not a row, a temporary view would cost every connection, and replacing the table's name
by a subquery changes unnamed columns' names. A common table expression named `sqlite_master`, put in front of the query, leaves its text alone. It has no `rowid`, so a query that mentions one is left as it is.

## Private tables by another name

The authorizer isn't told of a table that is only joined with `USING`, and SQLite takes a string wherever a name belongs. The first screen guessed from the token before, and missed
`, 'name'` and `('name')`. Now a statement with such a string is judged by the tables that its code opens, after [a second try](bugs/private-table-read.md) failed too. Definitions are resolved later, so there the prefix is refused in any form.
A view that used the trick before this change is [refused when it is used](second-audit.md).

## The stack

SQLite's default limits, which Knex and Prisma reach, overflowed the module's 64 KiB stack. The stack pointer is exported, so it moves to 1 MiB on the heap, above a range that faults.
The first attempt crashed `integrity_check`: Go's vectorized search for a string's end reads ahead, and a string lay just beneath the guard. It now has a margin.

## What comparing with the shell found

`TestScriptsMatchTheSQLiteShell` sends each script by nine routes, and compares exports. It found that an imported script corrupted any R\*Tree, because the import ignored `PRAGMA page_size` even when R\*Tree was reading it.
Resaving a script in 23 ways found that the shell stores a CRLF inside a string as LF, and that a pasted no-break space makes `id INTEGER` one name.
Half a surrogate pair in a UTF-16 script became U+FFFD without a word, until [the second audit](second-audit.md).

## Cost

One run each, through the commands, with three voters on a shared 32-core machine at a load average of 60 to 100. Only the large ratios mean anything.
A long transaction runs twice on the leader, first on trial.

| Input | Shell 3.53, no syncs | `create --from` | `sql`, first | `sql`, now |
|---|--:|--:|--:|--:|
| 500 terms of `UNION ALL` | 18 ms | 66 ms | 62 ms | 44 ms |
| 100,000 inserts | 2.2 s | 2.9 s | 2.0 s | 2.0 s |
| 33,000 transactions that commit | 0.7 s | 1.0 s | 0.9 s | 0.7 s |
| 33,000 that roll back | 0.5 s | 0.7 s | 54 s | 12 s |
| 1,000 tables, each with an index and a trigger | 0.5 s | 1.8 s | 16 s | 4.7 s |
| A temporary table of 500,000 rows | 0.5 s | 0.9 s | 1.8 s | 1.7 s |
| A dump of 197 MB | 17 and 25 s, with syncs | 29 s, then 25 s with a 64 MiB cache | refused in 6.6 s | refused in 0.5 s |

Two were quadratic. `ROLLBACK TO` leaves its savepoint open, and each write pays for all of them. And each definition reread the whole schema three times, which is needed only if its text contains `strand`.
What remains of the rollbacks is linear: SQLite reloads the schema after each, once the transaction has changed it.
