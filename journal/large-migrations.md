# Migrations as large as the strand

A migration could change 500 MiB of pages, and a rebuild changes each twice. So a publisher's rebuild of a table of over 250 MB failed, and its strand could then take no later migration. It now commits as an [overhaul](../docs/formats/overhauls.md).

## What stood in the way

Measured on ledgers of 250 bytes a row with three indexes, once each, on three shared cores:

| | 200 MB | 2 GB |
|---|--:|--:|
| A rebuild takes | 21 s | `too_large`, after 5 s and 584 MB |
| Payments wait | 10 s | About 100 s, by proportion |
| The leader's memory rises to | 506 MB | About 5 GB, by proportion |
| Its delta, now that it [copies moved bytes](wide-commits.md#a-rebuilt-table-went-as-new-bytes) | 12 MB | About 120 MB, by proportion, where an entry holds 64 MiB |

By reading, each of these must give way:

1. A transaction's pages are a map in memory, from the engine's file through the batch, the encoder and the leader's own replica. Other replicas stream already.
2. SQLite's journal is a temporary file, and those end at 2,000 MiB.
3. A delta lists at most 131,072 pages, and the encoder holds both versions of each. Its index has 4 million places.
4. A new index is new information, so no matcher can keep every migration within one entry.
5. The program runs twice, and each run has two minutes.
6. A follower applies nothing else while it saves an entry, and nobody has tried that with 4 GB.
7. A history's record of the commit holds all the old pages, in the same entry.

## Options

| Option | Why not, or why |
|---|---|
| Raise the limits, and map the pages from a file | Little code changes. But 4 and 6 remain, a full disk becomes a signal, and every replica must be upgraded first |
| Run the migration in many commits, behind triggers, as tools for MySQL do | Payments hardly wait. But it serves only rebuilds that it can recognize, and not any SQL |
| Make a new file, and have replicas copy it | Each member fetches the whole strand, and the log would commit something that a majority may not hold |
| **Write the new pages beside the old in ordinary entries, and switch the roots in a last small one** | Replicas need nothing new, no entry is large, and the switch is atomic because it is one entry |

## What the first design got wrong

It kept every write out from start to finish, and put the new pages beyond the size that SQLite's header states. Only the last option above survived from it. These were settled by reasoning, and only the winners were built.

**Who must wait.** A program that has run on a snapshot may commit later if no page that it read or wrote has changed. So the leader need only keep *those* pages still. That also lets the leader's own records go on, without which nobody could be removed, and no voter seated, for minutes.

- Pages alone would do for a right answer, but a busy table would break the run each time, and only at the end of its scan. So a table closes when its root is first read. If it has been written since the snapshot, the run starts again with it closed, along with whatever its writers also write. A third run closes everything.
- A transaction with foreign keys off checks every table's keys, which would have closed the ledger in every rebuild. It now passes over a table if neither that nor a parent has been looked at.
- That check still read the accounts to which a rebuilt table refers, and so stopped every payment. It needs only their keys. So such a parent stays open to inserts and to updates of other columns, which SQLite's hook tells apart.
- `sqlite_sequence` is one page that every `AUTOINCREMENT` table shares, and most frameworks make only such tables. The switch merges its rows, and the run starts again only if both sides have changed the same counter.
- `ANALYZE` and `REINDEX` read the leader's private tables, which change with every entry. The run sees those empty, as an export does.

**Where the pages wait.**

| Place | Why not, or why |
|---|---|
| Beyond the header's size | Payments grow the file meanwhile, into the same pages |
| In no tree and on no list | Simple, but `integrity_check` reports each such page, and stops at 100 errors |
| As rows of a private table, like a staged write's | A row's pages start with four bytes of their own, so the switch would have to rewrite them all |
| **On the free list, hidden from the leader's SQLite** | Every state is a sound database, to earlier releases too. The old pages wait in the same way, so one routine clears up after a commit and after a crash |

**A history** needed nothing. Each entry that clears pages has a record that takes it back, so the old table is kept in pieces of 1 MB, for as long as the history reaches.

**The journal.** With `secure_delete` on, SQLite copies each page that it frees to its rollback journal. The run uses `FAST`, since clearing follows anyway. That leaves the end of a reused overflow page as it was, so the move zeroes that.

**The delta.** A new page repeats the old ones that SQLite read just before it wrote it. Each entry lists those unchanged, so that it can copy from them. No index of contents is needed.

## Restores

The rows that don't fit one program go ahead in parts of 4 MB, which the leader keeps in files and in no log. A private table would have sent them to every replica twice. A change of leader loses them, and costs an attempt. Parts are named by their digests and end with each table, so an attempt that was overtaken sends only what has changed.

That replaced 170 lines which guessed how to take back an added column or a new name, so as to keep the rows under the limit. The price is that such a restore now sends the whole table. With 700 MB of random bytes beside payments it took 114 s, for about 80 of which they were kept out.

The commonest case has since come back, with no guessing. If dropping a table's new columns from an empty copy of it gives the file's very definition, the restore drops them and keeps the table. The leader still rewrites every row, but only those that differ travel. A new name can't be taken back so, since SQLite then spells it with quotes.

## Figures

Each is one run. All the processes shared four cores, on a machine that was busy with other work, so the times are upper bounds.

`strandlab sizes`, at 400 payments a second. Each table is half of its strand. This build lacked the last two cures below:

| | 200 MB | 2 GB |
|---|--:|--:|
| `rebuild-table`: commits after; payments' p99; missed | 5.6 s; 74 ms; none | 58 s; 140 ms; none |
| Sent to a member, with the payments | 2.9 MB | 28 MB |
| The leader's peak | 176 MB | **366 MB**, and 258 in an earlier run |
| `drop-table`: commits after; missed | 0.6 s; none | 5.2 s; none |
| `rebuild-ledger`, the payments' own table | 17 s, **for which they were refused** | **Failed** after 155 s, when the lead had moved twice, with a peak of 469 MB |

One table of 2 GB, of random bytes, with a foreign key, an index and `AUTOINCREMENT`, on three voters:

| | Rebuilt in | Payments' p99; missed | The leader's peak | Another strand's p99 |
|---|--:|--:|--:|--:|
| With a map for the file's pages, and one payer | 55 s | 52 ms; none | 318 MB | |
| As it is now, with six payers and three times the machine's load | 188 s | 142 ms; none | 284 MB | 76 ms, and 31 before |

Dropping it took 2.7 s in the first run, and clearing it 11 s more.

**The roofline.** The leader reads the table, writes and reads the file, reads the old pages again to encode, and saves the new ones: about five passes, or 10 s for 2 GB at 1 GB/s. Writing takes two thirds of the time, because one step is in flight at a time, so that a payment waits behind at most one.

## What running it found

- **The pacer counted pages as if each took a quarter of its size.** A cleared page takes two bytes of an entry, and a copied one about a hundred. A step is now sized by the bytes of the one before.
- **Pages came sooner than the leader's disk took them.** On a loaded machine its peak was 366 MB, and once its own snapshot expired, which ended the tenure. A step now waits while over 21 MB are unsaved.
- **The voters took a busy leader for a slow one,** twice in one migration, which then started over. They spare a leader for a second after each entry that tells of long work, and those came exactly once a second. They now come every 0.4 s. A leader that is slower by 250 ms still loses its place, as it should for the payments' sake.
- **A member's `status` stayed at `clearing`.** Its feed came from the leader that had been killed, and an idle device checks that only every 20 minutes. Asking for the status of a migration now counts as a read.

## Why the lead moved

`rebuild-ledger` at 2 GB failed again, with the lead moving twice. Logs of each change's cause, and a heap profile every 4 s, showed two faults.

- **Planning made 3.3 GB of garbage in a few seconds.** It listed every record of every new page, to find the few that overflow. Narrow rows and their indexes have many to a page, which is why photos and messages never showed it. The leader's memory went from 195 to 390 MB, and its followers took the lead seconds later. It now lists only records that overflow. That alone kept the peak at the 255 MB of the rebuild before it, but on three busy cores the lead still moved while the pages were written.
- **The voters spared a migration's leader too little.** They did so for a second after each entry, and only up to a gain of 250 ms. But a step may wait 5 s for the leader's disk, and with the payments' table closed there are no other entries. We didn't trace which of the two limits was passed. Both are wrong for work that loses minutes by a move, and would slow the next leader as much. Its entries now say that it is an overhaul, and the leader stays for 10 s after each, unless payments would gain 2 s.

| Option | Why not |
|---|---|
| Never challenge during a migration | A crawling leader would stop the other tables' payments until somebody cancelled it |
| Spare all long work as much | Any member can keep a leader busy with that |
| Let the next leader go on from the parked pages | It lacks the old leader's file, and a second run need not give the same bytes |

The price is that payments to other tables may be up to 2 s slower for as long as a migration lasts on a leader that has turned slow. A leader that falls silent is replaced as ever.

### After both

One run of `strandlab sizes --megabytes 200,2000 --rounds 1 --watch 5s` at 2ef712f1, with the chores below, at 400 payments a second. All its processes shared three cores, with other probes until the ledger of 1 GB began. The audit found nothing. Its last line says `"met": false`, and a point read took 4.2 times as long as plain SQLite's.

Each cell has the chore's time, the payments' p99, how many were refused, and the leader's peak. A refusal counts as 5 s.

| Chore | 200 MB | 2 GB |
|---|--:|--:|
| `read-behind` | 1.5 s; 258 ms; 0; 176 MB | 2.1 s; 153 ms; 0; 201 MB |
| `queued-photos` | 8.8 s; 195 ms; 0; 181 MB | 17 s; 5 s; 1,438; 208 MB |
| `wide-update` | 3.9 s; 1.7 s; 0; **363 MB** | 13 s; 5 s; 1,327; **679 MB** |
| `rebuild-table` | 5.5 s; 103 ms; 0; not known | 106 s; 5 s; 1,893; 297 MB |
| `rebuild-ledger` | 14 s; 5 s; 4,152; not known | 162 s; 5 s; 62,992; 285 MB |
| `drop-table` | 0.7 s; 62 ms; 0; 276 MB | 2.1 s; 524 ms; 0; 209 MB |
| `restore` | 9.9 s; 361 ms; 0; 173 MB | 138 s; 5 s; 5,960; 224 MB |

The lab gives a process's peak since its start, so the wide update's hides the next two. From then on the kernel's mark was reset by hand after each chore, and a peak includes what the chore before had yet to give back. The refusals at 2 GB beside other tables' work were not traced. The cores were overloaded, and `rebuild-table` had none on four.

One table of 2 GB, of 7.4 million rows, on an only voter with ten payments a second, in one run:

| | Commits after | Cleared after | The peak | The slowest payment |
|---|--:|--:|--:|--:|
| Rebuilt | 60 s | 73 s | 154 MB | 0.21 s |
| Dropped | 2.7 s | 13 s | 145 MB | 0.15 s |

A run of all the chores was stopped for want of time. In it, beside a compiler, `script` took 227 s at 200 MB. That was not traced either.

## What a second reader broke

Each was found by reading, and has a test that failed. All three lie where a switch passes by something that an ordinary commit goes through.

- **A corrupt index.** An [index that is built beside the writes](../internal/sql/engine/indexbuild.go) learns of rows from SQLite's hook, and gives up if the schema's cookie changes. An overhaul such as `CREATE TABLE IF NOT EXISTS …; UPDATE …` did neither, so the index committed with the old values. The switch now always changes the cookie.
- **A strand past its quota.** Room was asked for once, and payments could take it while the pages were written. The rest then went past the quota, or 8 GiB, and voters refuse entries that go far past. Each step now looks again.
- **A lost quarantine.** Its list knows objects by their root pages, and the move gives new roots other numbers. So a search index that a large restore had put in quarantine could be used. The list now moves with them.

Nothing else gave way in 1,235 random migrations on 300 random schemas, among random writes and crashes, against plain SQLite in the order of the positions (`TestOverhaulsAmongOtherWritesMatchPlainSQLite`, with `-overhauls 300`). That test also looks for deleted text in the pages. On real processes, with a table of 48 MB, phones of a54737ec paid and followed while the leader was killed in writing and in clearing, and no payment was lost.

### A sick leader

The consensus tests' fleet paid 50 times a second for 90 s, while one leader sickened. Each figure is one run, on the virtual clock, and the waits are of the later half.

| The leader's link | With no migration, it leaves after | During one | Then the slowest 1% wait |
|---|--:|--:|--:|
| Adds 0.3 s each way | 2 s | It stays | 0.66 s |
| Adds 1 s | 2.1 s | It stays | 2.1 s |
| Adds 1.5 s | 2.1 s | 8.8 s | 0.06 s |
| Loses half of all packets | 14 s | It stays | 4.3 s |
| Loses three quarters | 6.4 s | 3.1 s | 0.06 s |

So the price of 2 s holds for delay, but not for the tail under loss. That is a known issue. A disk's time counts half, so syncs of 3 s kept the lead, and syncs of 6 s lost it.

Taking back added columns gave the right rows beside search indexes, checks, statistics, broken views and new foreign keys. A column that hides the row id is safe only because that table is sent whole, which a test pins.

## What is left

- Writes to the rebuilt table itself wait for all of it. Carrying them over needs to know how a new row follows from an old one, which SQL in general doesn't say.
- The new pages are readable by members with a copy even if the migration never commits. They hold only what follows from rows that those members have, and from the migration's own text.
