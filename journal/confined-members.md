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

`TestAWindowAnswersAsSQLiteDoes` gives random statements to a member with `read` and to one that is granted everything. It found two wrong answers: a column of type `ANY` converts nothing only in a strict table, and SQLite compares the values of an `IN` by other rules when it hands them to a virtual table one by one. A table now takes the list whole. A keyed view still takes them singly, so a text key can match a number from a column with no type.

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
