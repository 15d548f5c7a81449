# Reading queued writes

An offline wallet showed the balance from before its queued payments. The application can't correct that itself without repeating the schema's triggers, so the device runs the queued programs
on top of the snapshot, in a throwaway `Writer`.

**Which writes.** The outbox's own state is the wrong test. A write can be in the replica before its verdict is heard, and would count twice. It can also have its verdict and not be in the replica yet.
The snapshot holds the leader's record of verdicts, so that decides: a write runs only if its sequence number is above the snapshot's mark for its incarnation, and its key is unused there.

Fault tests then found a write that was in neither: it committed and was dismissed between taking the snapshot and listing the outbox. The outbox is now listed first,
and a commit is noted as the device's own before the outbox shows it, so a write that has gone is one that the stale read waits for or warns of.

**Cost.** Running the whole queue for each read would be quadratic for a wallet that reads after each payment. The last result is kept, and extended while the snapshot and the earlier writes are the same.
Each read still lists the outbox: with 1,000 and 10,000 writes queued, a first read took 8 and 83 ms, and the next 1.4 and 7 ms (one run, on a busy machine). Each result has connections of its own name, because a queued write may change the schema, and a schema cookie can't tell that from a real change.

**Refusing bad SQL.** Compiling against the replica would refuse a write whose table an earlier queued write, or a coming migration, creates. So only the parser's errors count, on an empty database.
The parser gives up on a trigger or `ALTER` as soon as it misses the table, so it is lent one.

## Forty photos

With forty photos of 2 MB queued, any read with queued writes was `too_large`, and a list of the outbox took 107 MB and 2.6 s, at each event (`83afa4e2`).

| The read | Why not, or why |
|---|---|
| Skip the writes that can't touch its tables | A photo's write may also pay, through a trigger, and whether a later write succeeds may depend on it |
| Drop the overflow pages once memory is short | No disk is needed, but a queued deletion of a photo follows them, and would fail |
| **Move the pages to a temporary file at every 32 MiB** | Exact. Readings share the files with later forecasts, so they are counted, and never changed |

That read now takes 0.56 s, and each commit that arrives makes the next one start again. It needs as much free disk as the photos take.

The list leaves out arguments of over 4 KiB. `NULL` in their place would have let an app that queues a rejected write again store no photo, so the placeholder is no SQL value, and is refused.
A write can also be large by its text or its number of statements, so those end at 64 KiB, with the same placeholder. The short form is kept in memory and not on disk, so older entries need no migration: the first list after a start reads the photos once, in 0.15 s.
