# Restoring an export in place

After a treasurer's bad `UPDATE`, the only way back was `create --from` an export. That gave every member a new id, and so orphaned every balance. Feeding a dump to the strand failed too:
its triggers fired again, an append-only table refused to be emptied, and `CHECK (author = strand_member())` refused everyone's rows but the admin's.

| Option | Why not, or why |
|---|---|
| Start a new history from the file's pages, as `recover` does | Any size works. But the old voters go on acknowledging commits until they hear of it, a removal among those is lost, and the admin's phone is the only voter for a while |
| Have the leader swap the file's pages in | Exact, but a vacuumed file shares no page with the strand, so it is bounded by one log entry anyway, and needs a second way into the sequencer |
| Load the tables under other names in many commits, and rename them in the last | Members see the half-loaded tables, a failure leaves them behind, and the last commit must still overwrite every old page |
| Send only the rows that differ | Small for any size of strand. But a payment that commits meanwhile would keep its row and lose its debit, so nothing else may commit |
| Drop everything and build it again in one ordinary transaction | Right whatever commits meanwhile. Bounded by a transaction's 32 MiB |

The last two are kept, as one writer with a set of tables to keep: it rebuilds when that fits, and otherwise sends the difference under a guard on the position.
Either is a one-shot program, so it is tried beside the sequencer, ordered, and settled in the outbox like any large write. Its one flag, for admins alone, switches off triggers and checks, and opens FTS5's own tables.
Those are copied as they are, since an index over external content, or none, can't be rebuilt from its rows.

The first test with FTS5 failed on an empty blob, which the SQLite binding reads as a nil slice and we bound as NULL.

What stays out of reach is a difference of over 32 MiB, and a large strand that is never quiet for as long as two local copies take. Both fail whole, and say why.

## Telling what was undone

**The problem.** With real nodes, a keyed payment was repeated after a restore had undone it, and got its old success, though the ledger had no such row. The outbox said `committed`, `status` and `doctor` said nothing, and an `AUTOINCREMENT` id was given twice.

| Option | Why not, or why |
|---|---|
| Delete the undone keys | A repeat would pay again, and the mistake itself is among the undone writes |
| Rewrite each undone key's row and outbox entry | A month of keys doesn't fit one commit, a sleeping phone must still be told, and restoring a later export would have to write them all back |
| Keep each restore as a range of positions, and work a commit's fate out from its position | Kept. No stored verdict changes, so nothing can be sent again. A restore that lies in a later one's range no longer counts, which brings its payments back |

The list is in the roster, since every device has that in memory, with or without a copy. A strand that was never restored pays one comparison for each verdict.

**The range needs the export's position,** and exports had none. Now one names its position and that position's tenure, since after a recovery other commits have the same positions.
An admin may also copy the day's payments into last night's export before restoring it, and to call those undone would have them paid twice. Hashing the rows would read every export twice. So the export sets SQLite's change counter to a hash of its mark, and any write moves that.
For an edited export, an old one, a dump or one from another history, every earlier write is `maybe_undone`.

**Counters.** The first idea was to keep the higher of the file's and the strand's. But the mistake may be `DROP TABLE`, a rename or `DELETE FROM sqlite_sequence`, after which the strand has none. So those statements leave the old value in a private table, which only a restore puts to use.

**Limits.** A restore by an earlier release left no record, so what it undid still reads as committed. A device's outbox is only as current as its roster. One with no copy renewed that every ten minutes, so voters now name the last restore as they answer a probe, a query or a write.
Plain row ids are given again, as after any `DELETE`, so the example ledgers' `seq` is `AUTOINCREMENT`. That adds a page to each commit. By reading it adds no conflict: a transaction conflicts only over what it was shown, and an insert into a view shows no id.

The error of an overtaken restore advised granting the members only `read`. That rejects their queued payments for good, so the advice is gone.

**Tests that changed.** `TestRestorePutsAnExportBackAndKeepsTheMembers` demanded the export's counter, and now the next id above the undone one. The lab's `restore` fault ignored every repeat of an undone payment. It now takes `undone` for an answer, and objects to a success after the restore.

## Comparing beside the payments

On a busy strand the first attempt is always overtaken, and the second compared every row again while other writes were kept out: 9 s at 317 MB, and 32 s at 1 GB.

| Option | Why not, or why |
|---|---|
| Have the leader note the rows that change, as it does for a new index | That is state in the leader, which a change of leader loses, and a new message |
| Take them from the history | Most strands keep none |
| Compare the two snapshots' pages | It still reads the whole strand, twice |
| **Compare the pages' digests, which the store has, and look only at the rows of those that differ** | Nothing changes on the wire. The copy is brought up to date page by page, so the comparison itself is the old one, with one more condition |

Two kinds of change leave a row's leaf as it was. SQLite overwrites a value of the same size in its overflow pages, so the first attempt notes which leaf each of those belongs to. And a freed leaf can come back in another table with the same bytes, so each table's interior pages are walked too.

| One row in 10,000 put back, beside ten payments a second | Takes | Longest gap in payments |
|---|--:|--:|
| 317 MB, before | 27 s of processor time | 9 s |
| 317 MB, with digests (`7b4def39`) | 32 s | 1.1 s |
| 200 MB, and payments wait for up to 2 s where they were refused | 20 s | 0.3 s |
| 2 GB, the same | 206 s, in 320 MB | 0.5 s |

These are single runs on shared cores, and the first row's were others. Most of the 1.1 s was the pause before a refused payment was sent again. In `strandlab sizes` at 200 MB, 31 payments were refused before that second change, and none after it, with a p99 of 71 ms.

**What still goes by the size.** A table without row ids is compared whole if any of it differs or has changed. All is copied again if the schema changes meanwhile, or if under 128 MiB of disk would be left for the commit.

**The limit of 32 MiB** stayed until [large migrations](large-migrations.md#restores) had lifted those of one log entry.

**A second reader** ran 400 more random histories of three attempts, with search indexes, R*Trees, the extreme row ids and columns named `rowid`, and found no row missed. With the leader stopped or cut off at 14 moments each of a last attempt, the waiting payment was answered within 1.1 s, and stood exactly if its position was after the restore's.
