# Deltas that know b-trees

**Decision:** the leader packs each b-tree page that it changes, and a delta lists that page's cells. [The format](../docs/formats/delta.md#nodes) has the bytes.

## The problem

A payment in `tallyfield` is delivered some 39 times, so only a smaller payload helps the relays much. A keyed payment holds about 70 bytes of information, and [its delta](replication-payload.md) took 486.
A statement's arguments take 102, but phones would have to run SQL to use them.

## Options

| Option | Why not, or why |
|---|---|
| Compress a feed's messages together | zstd over 20 entries in the new form saved 5% in one sample, and nothing in another. A context that lasts would be each subscriber's own, so they could no longer share a message |
| Model where SQLite puts each cell | It would copy SQLite's allocator into every replica, and a leap composes hundreds of its choices. Not built |
| **Pack the page, so that its layout says nothing** | Cells' sizes then follow from the pointers. Only the leader parses a cell, and replicas still run no SQL |
| Feed the arguments, for a strand that asks | 102 bytes alone and 81 in runs, against 147 and 130 now: by arithmetic under 2 kB of a payment's 10. For that a phone would spend several times the processor, see arguments that were never stored, and need the leader's SQLite and its bookkeeping. Not built |

## Each change by itself

Bytes for each keyed payment on a ledger of 20,000 to 40,000 rows, from `go test ./internal/commit/sequencer -run x -bench Delta`. A leap costs what a batch of its size does.

| Each on top of the last | Alone | In 16 | In 240 |
|---|--:|--:|--:|
| Before | 486 | 423 | 340 |
| [Small keys](small-keys.md) | 368 | 320 | 269 |
| Packed pages, spelled by bytes | 364 | 329 | 269 |
| Spelled by cells, each from its neighbour and the delta's earlier cells | 159 | 146 | 116 |
| A page that grows into its zeros is matched without an index, as a page of keys does | 156 | 143 | 117 |
| A session doesn't repeat its key's results, and zstd codes a body that has no repeats | 147 | 130 | 109 |

Of the 120 in a run of 24, the ledger's row takes 24, its three indexes 30, the key 24, and the accounts and session 20. The lab's ids are in hex, which takes 17 bytes, as a UUID does. Another 32 characters would take 33.

`strandlab tallyfield --scale 0.02 --phases steady --relays 3`, one run each, in kB at the relays for each payment:

| | Feed | Voters | Payer | Headers | Catch-up | All | Devices' ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 13.1 | 2.4 | 0.9 | 3.0 | 12.1 | 31.5 | 16.0 |
| Small keys and cells | 5.4 | 1.5 | 0.8 | 3.2 | 11.8 | 22.7 | 10.3 |

**Nearly all of that catch-up is 42 MB in one burst,** the size of the largest strand, whose sleepers the scenario leaves that far behind in random bytes. No feed could have spared it, and it recurs in every run of this seed.
Without it a payment takes 11 kB, by subtraction, so the target of 10 is missed either way. The one run `--without sizes` shared its cores at a load of over 200: it answered a third of its payments, at 66 kB each, with a clean audit. It needs repeating on quiet cores.

Devices [spent less](earlier-figures.md#figures) once the feed ran on the loop, but the node's log and loop changed beside it. Three tenths of that is Go's scheduler waking threads, and decoding is a tenth. The target of 4 is missed.

## What it costs

Packing and encoding took 29 µs for a lone payment, against 15, and 17 to 25 in large batches, against 15. Once pointers were compared and shifted four at a time, three alternating runs on a busier machine gave 31 to 36 against 22 to 24, and 103 to 122 for the whole payment against 101 to 110. Decoding takes about as long as before. `peak` was not run.
A page that an earlier release wrote is spelled by bytes once, when it is first packed. So are cells of over 512 bytes, and batches of over 4,096 pages.

## Wrong guesses

- Packing alone gains nothing: it moves half a page's pointers at each insert.
- The first matcher searched both versions of a page for each cell that differed. Where the two are unrelated, probably as SQLite renumbers siblings, that used up the delta's budget, and a leap of 240 took 327 bytes a payment. It now gives up after four misses, and finds moved cells by their hash.
- A second zstd encoder for these bodies (`39604638`) was started inside the tests' virtual clock, and crashed them. One encoder serves both.

## What a review found

No fault. These were checked:

- **Only nodes are packed.** An overflow or trunk page starts with a page number, whose first byte is 0 below 64 GB, and a strand ends at 8. A parcel's frames are on overflow pages. Free pages are zeros, the first page starts with `S`, and imports lose their pointer maps.
- **The encoder and decoder agree,** by reading each token and edit. A scratch test also drove real SQLite for 60,000 batches, with FTS5, R*Trees, descending indexes, cells at each overflow limit, blobs made of real pages, rollbacks and leaps. Every delta decoded to its checksum, the rows equalled an unpacked database's, and no damaged delta made the decoder panic.
- **A hostile delta can't read a recycled page,** since a new cell is spelled only from bytes that the decoder has written.

The leader still doesn't decode its own delta. That would cost 8 to 10 µs of a payment's 100, and turn a bug of the encoder from a committed entry that no follower can apply into a refusal.
