# Members who read through views

## The problem

Any member could read everyone's messages and debts, and a model that tried the product as a new user put that first among the reasons not to ship. A prototype tried three designs against 53 probes, each run on two strands that differ only in hidden rows.

| Design | Finding |
|---|---|
| SQLite's authorizer guards the views | 27 probes leaked. A predicate runs on rows before the view's own has hidden them, and a common table can take a view's name |
| A second SQLite, with plain comparisons passed on to views, as PostgreSQL's barrier does | Timing alone read a hidden text of four digits |
| Stored queries only | Safe, but it ends Drizzle and the libSQL clients |
| A second SQLite, with nothing passed on | Chosen. Only a `UNIQUE` key told the strands apart |

## What changed from the prototype

| The prototype | Its fault | Now |
|---|---|---|
| A window for each connection | A leader's connection would open one anew, in about a millisecond, whenever two roles took turns | A window keeps nothing between statements, so a node lends a few to all strands |
| One statement for each changed row, with `WHERE a IS ? AND b IS ?` | The member's values reached the view as comparisons. `SET n = n + 1` changed a row twice once it equalled the next | One statement for all the rows, which asks a function whether a row is listed. A table's go by their keys |
| A new row id each time that a row was read | SQLite removes an `OR`'s repeats by row id | A row has one number in a statement, and a whole table its real row id |
| The count of `uuid7()` was shared with the host | It showed how many ids a trigger had drawn, and so how many hidden rows it had met | Each has its own |
| A table's rows were copied whole, with no collations | Wrong answers for `NOCASE`, and a limit on a table's size | A cursor steps the host's query |
| The window had a watchdog of its own | Its long queries took no turns, and its memory was not counted | It runs under the host's |

The first three were found by reading. An insert-only table also gave away its last row id, by whether a chosen one was refused, so such a member may choose none.

## What the tests found

`TestAWindowAnswersAsSQLiteDoes` gives random statements to a member with `read` and to one that is granted everything. It found two wrong answers: a column of type `ANY` converts nothing only in a strict table, and SQLite compares the values of an `IN` by other rules when it hands them to a virtual table one by one. A table now takes the list whole. So does a keyed view, [since later](#a-computed-columns-affinity).

`TestNoRawMessageGetsAConfinedMemberAnythingHidden` takes its kinds of message from the protocol's description. It found that a voter which stands by for a watcher sent the pages' checksum, by the one path that encodes a message for many receivers. That path now asks the same filter.

A checksum is withheld from strangers too, since a confined member can make a new key and have a redemption rejected.

## Older programs

A voter of the last release can't parse `select:`. It would stop applying at the grant, and a device that did apply it would serve pages to anyone. So the first such capability needs every storage device to have been heard at level 4, and from then on no lower program gets a page. That costs an admin one wait for a host that is away, once in a strand's life.

## Cost

`go test ./internal/sql/engine -run XXX -bench Window`, two runs on a shared machine:

| Statement | With `read` | Confined |
|---|--:|--:|
| A balance | 7 µs | 14 µs |
| A payment through a trigger | 31 µs | 38 µs |

On real nodes, `strandlab market --closed --members 100 --rate 400` took the voters 0.59, 0.58 and 0.56 cores, and with `--readers`, in turn, 0.55, 0.58 and 0.59. The commit is 6fb055ea.

## Left open

An `UPDATE` or `DELETE` of a view makes SQLite compute the view again with one more term. In a view that joins, it may compute a hidden row's columns for that term, and an error there fails the statement. The member's values have no part in it.

## What a second reader broke

A model that had written none of it read each path by which something reaches a device. The window itself gave nothing away. Every leak was beside it, in older code that had assumed that any member may read everything. The first four were closed in c7099945, and each has a test that failed before.

| Found | How | Now |
|---|---|---|
| **The results of any member's commit,** such as the rows of its `RETURNING` | A transaction that is only validated takes the last commit's position. Sent again, it had its results looked up by that position. The random messages of the first test never made a valid program of that kind, nor repeated one | A verdict with neither a commit nor a failure has no results |
| Rows that a view hides until a time, or after one | A session on a voter took the device's clock unchecked, since a commit checks it later. A read never commits | Beyond a commit's tolerance, a confined member gets the voter's time. Refusing would have stopped a phone with a wrong clock from reading at all |
| Values in a signed migration's error | One that ran for over 50 ms got its verdict on trial, by a path with no filter. And `require()` kept its message | Every failure of its SQL loses its text |
| The strand's size, to the page | The check of a joiner's room ran for any change of membership. It also turned away a confined joiner with a small disk | It runs only for a joiner that will keep a copy |
| The hosts' room | The message of `disk_full` | It has no figure for such a member. By reading, with no test |
| An ordinary member's device | One that mends its replica in a recovery called any device that had not reported dropping its copy | It passes over confined ones. By reading, with no test |

Some 60 statements were then written by hand to tell the window from SQLite, and two kinds did. A change to a view with a random column found none of its rows again, and reported success. It is now refused. And a view's computed column has no affinity, which a virtual table can't declare, so it compares otherwise with a `TEXT` column. That was [mended later](#a-computed-columns-affinity).

In a browser, `membership()` said that a device was not confined until its first outline came. A join now waits for that.

What held, on real processes with a54737ec: a grant was refused while one voter was old; an old member with a copy got nothing after the grant, but could still pay and read remotely; and an old voter could not open the strand again. A confined device then followed a recovery, with a queued write and an open live query, which also showed a restore, a redefined view and the loss of its grant. When the old voter leads, the refusal says only that `select` is no capability.

The leak that "Left open" describes did not show with the one joined view that was tried. Timing was not measured, and letters and pools were only read.

## A computed column's affinity

SQLite has an affinity that no type names. `viewGetColumnNames` gives a view's computed column `SQLITE_AFF_NONE`, and `sqlite3AddColumn` gives a column with no type `BLOB`. In `sqlite3CompareAffinity` the first takes the other side's affinity, and the second cancels a `TEXT` column's. So `n + 1` equalled `'2'` for a member with `read`, and not in a window.

| Option | Why not |
|---|---|
| Declare the column `NUMERIC` | `'02'` then equals 2, and the column's own texts turn into numbers |
| A real view over the pane, with `+column`, and triggers for its writes | It is plain SQL, but `+column = ?` reaches no virtual table. A view could not be granted by a computed key |
| Refuse a view that computes a number | Most views that count or sum |
| Set the one byte in the window's own memory, as the pane is declared | Chosen. It rests on four offsets, like the other such functions in `module.go`, and checks that it finds `BLOB` there |

Only the last was built. `PRAGMA table_xinfo` tells which columns need it, since `sqlite3SubqueryColumnTypes` gives every other column of a view a type that has its affinity.

The test now crosses 11 kinds of a view's column with 6 of a table's, in four statements and under three grants. That showed three more differences, which are gone too.

- A view's column over an `ANY` column of a table that isn't strict converts as `NUMERIC`. We had taken every `ANY` in a view for the strict kind.
- A keyed view took an `IN` value by value, which SQLite compares by other rules.
- A lookup by key compared without the other side's affinity, which a virtual table isn't told. It now also fetches the number for a text and the text for a number, and the window compares again.

One difference is meant. In a join with an `INT` column, SQLite has 7 equal `'07'` and `'7e0'`, and a large number equal thousands of long codes. A member that has only the key's grant must not get rows whose keys it doesn't know, so it gets only `'7'`. One that may read the whole view gets them all.

A second reader ran the random test with another seed, and found one more in a table's scan. A text in a numeric column, such as a `DATE`, makes numbers of the other side's digits, which are then below it. The scan compared texts, and so missed rows of `x < day`. Widening every such bound would have cost a range of dates its index. So it is widened only once a numeric column has given a text in that statement. 125,000 more statements then agreed, as did 14 further kinds of a view's column.
