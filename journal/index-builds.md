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

## What it costs, and what is left

- The pause is shorter, but still grows with the index. By the profile, 200 ms of it is the program's run, beside which the parcel takes 180 to open, and then comes the delta. The parcel could be opened, and the pages copied, before the last step.
- These still build in their place: a program that also drops a table or alters one other than by `ADD COLUMN`; any build during which another transaction changes the schema, or makes a `UNIQUE` index impossible;
  a `WITHOUT ROWID` table with generated columns; an imported UTF-16 or auto-vacuum file; `REINDEX`; and the check of old indexes after an upgrade.
- Interactive transactions and Hrana requests take the same path, but only scripts are tested. No test changes the leader during a build.
