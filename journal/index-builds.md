# Building an index beside the payments

## The problem

A slow program has a trial beside the sequencer, and then runs again in its place. So `CREATE INDEX` on a million rows stopped every other write for 3 s or more.

## Options

| Design | Result |
|---|---|
| A partial index whose bound rises in steps | Tried only in bare SQLite: 1,006 steps of 13 ms. Each changes the schema on every replica. The half-built index is visible, a `UNIQUE` one would refuse payments before it exists, a new leader must finish or undo it, and it can't be part of a migration's transaction |
| Fill a private table in the index's order, and rename it | Not built. A table's key can't hold NULL |
| **Keep the trial's index, and graft its pages in** | Chosen |

The trial has built the index already, and its bytes already travel ahead as a parcel. The leader notes the rows that change meanwhile, and copies them in steps into the trial's database, where SQLite maintains the index.
The real statement then runs on a table that appears empty, and takes the pages. Nothing is stored before the commit, so a change of leader or a hang-up leaves nothing new to undo.

## Figures

`strandlab sizes --megabytes 292 --watch 8s --chores index-ledger`, once, on seven cores with data in memory: a unique index with an expression, on the million rows that 400 payments a second add to.
It took 2.6 s. Payments had a p99 of 242 ms and a longest wait of 337, against 8 and 19 alone. **That meets 250 ms narrowly, in one run.**

Values of 10 MB through a relay of 16 Mbit/s (`--megabytes 2 --rate 50 --relay-mbit 16 --chores large-blobs`) left payments a p99 of 53 and 87 ms, in two runs on shared cores.

**Three later seeds missed it,** with p99s of 324, 452 and 298 ms, on six cores of a busy machine. Live queries left 13 to 17 ms, and the large values 49 to 67.
In a profile of a fourth run the pause was 400 ms: 85 to copy the tree, 155 to allocate its pages, 75 to encode the delta, and 85 for a follower to decode it. Opening the parcel took 210 beside the first two.
The pause must fall to about 315. That takes opening the parcel before the last step, and also allocating while the tree is copied. Neither was built.

## What it costs, and what is left

- The pause is shorter, but still grows with the index. By the profile, 200 ms of it is the program's run, beside which the parcel takes 180 to open, and then comes the delta. The parcel could be opened, and the pages copied, before the last step.
- Timers in one later run of `index-ledger`, on six cores, put its last step at 550 ms: 77 to copy the tree, 137 to graft it, 101 to encode the delta, and 212 for the quickest voter to apply it.
  No one of those decides it. A pause that doesn't grow needs the pages to reach their final places ahead of the commit, which was not built.
- These still build in their place: a program that also drops a table or alters one other than by `ADD COLUMN`, or changes over a fiftieth of the rows; any build during which another transaction changes the schema, or makes a `UNIQUE` index impossible;
  a `WITHOUT ROWID` table with generated columns; an imported UTF-16 or auto-vacuum file; `REINDEX`; and the check of old indexes after an upgrade.
- With the real programs on a busy machine, once each, a payment waited 1.04 s for an index on 4 million rows, and 2.69 s for a rewrite of 2 million.

## What a review found

| Fault | Fix |
|---|---|
| **A wrong index.** A request's conditions made its trial add `x DEFAULT 'a, b'`, and its second run `x DEFAULT 'a'`. The first passed for the second with one more column, since only the texts were compared | The difference must begin where a column ends |
| **The commonest migration got slower:** add a column, fill it, and index it. Every row was copied to the draft, at about 100 µs each. On 200,000 rows and a busy machine that took 22 s, and then the pause was 2.0 s where an ordinary run took 0.35 | A program that changes over a fiftieth of the rows keeps no draft. Its pause is as it was before there were drafts |
| Each change of a row counted against the 32 MiB of keys, so a few busy accounts could spoil a long build | A key that is already noted isn't counted again |

These held, with tests: cascades, upserts, `OR REPLACE`, extreme row ids, open R\*Tree and FTS5 tables, a unique index that fails and is made again without `UNIQUE`, requests and interactive transactions,
two builds on one table, and a lost leader, a hang-up or a new duplicate while the index is staged. A column added under the name `rowid` would mislead the build, but SQLite refuses it, and a test pins that.
A restore during a build was only reasoned about: it changes rows by SQL, or changes the schema.
