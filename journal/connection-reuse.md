# Moving connections between strands

Most payments are the first in their strand for a while. `BenchmarkColdPayment` showed that such a payment took the leader's engine over 2 ms, against 35 µs for a warm one.
At 6,000 payments a second that is a dozen cores. The profile had no single cause:

| Part | Share |
|---|--:|
| Compiling the payment and its triggers | 27%, half of it unwinding the stack to recognize one of the authorizer's callers |
| Registering functions and FTS5, which also loads the schema | 22% |
| Mapping memory, first touches, and 400 closures for the module's table | 17% |
| Unmapping | 10% |

## Options

- *Register FTS5 only when it is needed.* Without its module SQLite doesn't protect the tables behind an index. Not built.
- *Keep connections for longer.* Half a megabyte for each of thousands of strands, and the next payment may be an hour away. Not built.
- *Restore an image of the module's memory.* It would wipe every trace of the last strand, but the library's Go objects point into that memory. Not built.
- *Unwind only after `AUTH_INSERT`,* the one place from which the question can come. Built.
- *Reload the schema on an idle connection.* Built.
- *Keep the schema and the compiled statements too,* when another strand has the same one. Built. The strands of one application do.

Microseconds from opening to closing, as the median and range of five alternating runs on a shared 32-core machine, at a load average above 100:

| | Leader | Device |
|---|--:|--:|
| Before (4b0d503) | 2,667 (2,289–2,783) | 2,195 (2,018–2,332) |
| Less unwinding, with no idle connection | 2,791 (2,518–3,052) | 1,947 (1,537–2,226) |
| An idle connection with another schema | 776 (671–789) | 601 (585–652) |
| An idle connection with the same schema | 127 (122–142) | 54 (50–59) |
| A warm payment, before and after | 40 and 40 | |

The profile promised 14% from the unwinding. On the device that is at the edge of the noise, and on the leader it doesn't show, perhaps because a new connection now copies its schema's pages.

## When is a schema the same?

The schema cookie only counts changes, and the text of the schema leaves out root pages and statistics, which compiled statements depend on. Listing what matters would go wrong at SQLite's next release.
But loading a schema is a function of the pages that it reads. So the connection keeps those pages, and another strand matches if it has the same bytes, apart from the header's counters.

Two things escaped that argument.

- FTS5 and R\*Tree read their settings later, and keep them. A connection that has done so reloads its schema for the next strand.
- SQLite fixes the text encoding at a connection's first load, and then calls a UTF-16 strand an attached database. This was found by reading its rules for encodings, after the tests had passed.

`TestConnectionsCarryNothingFromStrandToStrand` requires the same answers and the same written bytes as on connections of a strand's own. It fails if either the pages or FTS5's settings are ignored.

## Showing that a connection is clean

That argument covers the schema. The page cache was emptied by one call, which was trusted, and which [does nothing in a read transaction](bugs/rolled-back-booking-overwrites-another-strand.md).

| Option | Verdict |
|---|---|
| End the sharing between strands | Not enough: a lone strand lost a payment, since its connections also move between positions. It would cost each cold payment the 2 ms above |
| Close a connection after every failure | Any member could then make a leader reopen at each refused payment, and it would miss a leftover that no failure causes |
| Move the header's change counter, so that SQLite notices | Each commit would change page 0, a Writer never rereads it, and two strands can have one count |
| Tag each cached page with its state, and check at each use | A cost on each page, and it misses the pages that an open cursor already holds |
| Ask SQLite what is left, and close the connection unless that is nothing | Built: `isClean` |
| Measure the cache before the file changes, and kill the connection unless it is empty | Built: `checkCacheEmpty`. An empty cache has no page to pass on, whatever went before |

Either of the last two closes the bug alone. What remains is whatever SQLite keeps outside the cache and the schema, and no call lists that. So `TestAReusedConnectionDoesWhatANewOneWould` looks for it.
Three strands share connections through random reads, writes, trials, failures and interrupts, with six virtual tables, and each step is repeated on new connections. Answers and pages must be equal. `-reuse-seeds 400` runs 160,000 steps.

It found one more leftover at seed 88: [a search's rank](bugs/tried-rank-orders-later-searches.md). It also showed a harmless difference, which stays: a connection's first commit counts page 0 against the limit on changed pages, and its later ones don't.

## The price

[Connections used never to be cleaned](sql-engine.md#replacing-connections-not-cleaning-them), and one that changed a schema or a setting still isn't.
But a module's heap now sees several strands, so on a shared host a memory-safety bug in SQLite could show one strand's freed data to another. Servers that link SQLite natively accept the same.
A phone with one strand gains next to nothing, and pays about 2 ms once.
