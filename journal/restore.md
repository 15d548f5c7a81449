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
