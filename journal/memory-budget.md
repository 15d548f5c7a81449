# One budget of memory for a node

**Problem.** A transaction could take 256 MiB in SQLite, and more in results and pages, and 2,048 could be open. A leader judged each write as if it were the only one. So [plain use could end a node](bugs/migrate-all-exhausts-memory.md), and with it all of a host's strands.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Lower the counts, such as 16 migrations at once | A count that is safe for the largest work starves the smallest, and other devices can send their own |
| Reserve the most that a transaction may need | A node of 1 GB would run three payments at a time |
| Charge as it grows, and refuse whoever doesn't fit | Many large sorts all get half-way and fail, again and again |
| Charge as it grows, and wait | They all wait for each other |
| The same, but one at a time may exceed what is shared | Chosen |

## The design

A quarter of the limit is shared. A claim that doesn't fit takes the *floor*, or waits for either. Whoever has the floor never waits, so something always ends. Strands take turns at it, and so do their members.
Requests have their own floor, since each waits for its SQL. A member may hold three times what is still free and a strand six times, so there is no share to configure, and none is ever all.

- **SQLite** is charged where its module grows. Its polls would not do, since one instruction can take 16 MB.
- **A trial** never waits while it holds memory: sixteen half-done migrations would fill what is shared for minutes. It starts again. Its claim lasts until its batch is applied. This shortage passes, so the lead doesn't move for it.
- **An open transaction** can hold memory for as long as its client likes. So one that is idle is evicted when another waits. Its record and its snapshot survive, so it can still commit, or [go on](bugs/idle-transaction-expires.md).
- **A reply** can't be refused once its write has committed. It is a debt until it has left, and while debts are high, their strands' next large results wait.

## Measured

Single runs of a node with `GOMEMLIMIT=500MiB` on four cores of a busy machine. Another strand's read was answered within 0.7 s throughout.

| Load | Peak, in MiB | Answers |
|---|---|---|
| 200 sorts of 13 MB at once | 365 | All, in 6 s |
| 12 lists of 100,000 inserts at once | 249 | All, in 12 s |
| 960 abandoned transactions that have each scanned 13 MB | 185 | In 213 s, since each waits for an older one to count as idle |

At first 30 results of 40 MB peaked at 638, and one of 60 MB of control characters at 899, because the JSON was built whole, three times over. The JSON API now streams large results, and those peak at 528 and 314. Hrana streams them too.

On three hosts of 700 MiB, migrating 12 strands of 55 MB peaked at 507. Twelve remote reads of 45 MB at once then took one host to 749, so the limit is not a hard one.

## What is not charged

The estimates are rough, and Go frees its part late. Each strand's first 50 ms of a write, the node's own queries and exports, a restore's program, a feed's comparisons, and the last result of each live query are bounded only one by one.
Pages that wait for a checkpoint and idle connections have their own parts of the limit. Outside Linux the limit is known only from `GOMEMLIMIT`.

One fault of the design is open, and its test is expected to fail.

- **The two floors together can pass the limit** (`TestAllClaimsTogetherStayWithinTheLimit`). A request waits for its SQL, so one floor for both would deadlock.

## Lending the floor

A migration's trial could keep the floor for two minutes, while other strands' large reads waited 10 s and were refused, though both would have fitted.

| Option | Why not, or why |
|---|---|
| Lend, and let the holder grow regardless | With estimates this rough, a wrong loan ends the process |
| Lend only what the holder could never need | A transaction's limits add up to more than a small node has |
| Lend at once, and take it back | A burst of large reads, all of which are answered in turn today, would start refusing one another |
| **Lend after 2 s, to the next in turn, while the holder has room to double** | The two together never pass what one could have. Short work never meets a borrower |

Only the last was built. A holder that more than doubles waits for the borrower, which is stopped if it is a read, is idle or is waiting itself. That is the price: the holder once never waited, and now a write may start again and a read may be refused.

## One slow phone

A reply can't be evicted, since the network can't take a message back. While one held more than is shared, all its strand's other large results waited. Making only its own member wait would let each of sixty hold as much.
So the largest debt of any other member is left out of the count, as long as all the replies fit in the unshared part. One slow phone holds up nobody else, and two still do.

## What a second reader of the loans broke

**A later read could end a large migration.** A write's claim never waits, so it never recalled a loan: it was refused as soon as it outgrew what the borrower had left. A trial then starts again, but an overhaul ended with `overloaded`, however long it had run.
It runs beside the sequencer, so it now waits up to 10 s, as a read does, and that stops a borrower that is reading (`TestAnOverhaulOutlastsAReadThatHasBorrowedItsMemory`). A borrower that is a write, and runs for longer than that, can still end it.

Reading found no deadlock: the holder and the borrower never both wait, and every wait but a live query's ends within two minutes.
