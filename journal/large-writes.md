# Large writes, and writes that will be refused

One member could stop a strand in three ways.

| Write | What happened |
|---|---|
| 70 to 450 MB of new pages, over the limit on a delta | It passed its trial, which didn't encode, ran again in its place, and was found too large only in the pipeline. The head was thrown away, so everyone's batches were too. Stalls of up to 10 s, and elections on busy cores |
| 10 MB through a relay capped at 2 MB/s | Every later entry waited behind it in Raft's log: 18 s without a payment |
| 60 MB | 15 to 25 times that in memory on each voter. The entry was copied at every layer, and the delta was whole in memory three times while it was compressed |

## Refuse it beside the order

The trial now encodes its pages, and stops at the limit. Every failure that it finds is the verdict; before, a conflict or a missing capability made the program run again in its place.
Size sends a program to trial as time always did. The old check in the pipeline stays, for a program that is small on one state and huge on the next.

## Send the bytes ahead

| Option | Why not, or why |
|---|---|
| Blobs beside the log, which an entry names | They would need their own durability, and the feed, catch-up and recovery would each have to find them |
| Send the blob ahead, and the Raft message as a diff against it | The log stays as it is, but the entry is compressed, and page numbers shift between the trial and the real run, so it doesn't match. The feed would need the same again |
| Split the delta over several entries | Nothing else could commit between them |
| **Stage the bytes as rows of a private table, and delete them in the write's own batch** | A delta can already copy from the old version of any page that it lists. So the write's entry becomes copies, and no replica, log or protocol knows |

What is staged is the body of the trial's own delta, which holds exactly the bytes that the strand lacks. The second run gets the trial's seed, so `randomblob` repeats.
If the second run differs, the delta is merely larger. SQLite reuses the freed pages, so the file grows by the write's size and under 4% more.

Each chunk is one turn of the job in its member's line, so capabilities, deadlines and shares apply to it with no new code. One is in flight at a time. It doubles from 16 KiB to 1 MiB
while it commits within 20 ms of the quickest, and halves when two in a row are 40 ms late, but not below 64 KiB. The first version halved for each late one, down to 16 KiB,
and on a starved machine a write of a few megabytes then took over 30 s. A new leader, or the next transaction after a caller has gone, deletes what is left.

The rows have negative ids in the table of sessions. A table of their own would have needed a migration of every stored strand.

Measured on a shared machine, so only roughly:

| Beside payments | Before | After |
|---|---|---|
| 10 MB queued, relay capped at 2 MB/s, 20 payments a second | none for 18 s | p99 83 ms, worst 466 ms. The write takes 27 s |
| 10 MB without pause, loopback, 200 a second | p99 1.3 s and more | p99 109 ms |

**What is left.** The second run and its encoding still stop the strand, for about 10 ms a megabyte, so one write of 60 MB costs everyone most of a second. A program that needs 4 s of processor time and
succeeds holds everyone for 4 s. Adopting the trial's pages would avoid that, but any payment that grows the file changes page 0 and takes the same new page numbers.

## Memory

- The delta is compressed as it is spelled, 256 KiB at a time.
- No entry is much over 1 MiB, so the copies in Raft, Pebble and the transport no longer matter.
- The collector let garbage gather in proportion to the live heap, which doubled every peak. A collection costs only what it scans, and pages hold no pointers, so the allowance now follows the scanned bytes.
- The JSON API read a body through a decoder that doubles its buffer, and decoded each blob twice. It now reads once into a buffer of the stated length. Twenty million `{}` in 60 MB took 8 GB, so statements and values are counted.

The last two together took the sending device from 254 MB to 168 for a write of 30 MB, and the leader from 271 to 197.
That still misses four times the write plus 50 MB, at the leader and the sender. One write of 10 MB raises the leader's peak by 140 MB, of which much is two SQLite modules that each hold the value twice, and a follower's by 58.
One of 60 MB raises the leader's by 273 and a follower's by 190, which is within it. A queued write of 32 MB took its own device to 754 MB, since Pebble copies the outbox's row several times over.

## Twelve at once

Once, 7 of 12 inserts of 25 MB failed, and nobody knew why. One at a time they all commit, and so do twelve at once that make their own bytes. Twelve at once with the bytes as arguments gave exactly 7 failures again.
The leader holds 64 MiB for a member, so it refused three. Four more ended as `unknown_outcome`: each had been sent twice, and the device heard of only one copy's refusal.
The device's window counted transactions and left large ones out. It now keeps large ones back while 16 MiB are on their way, which costs nothing, since the leader runs a member's one at a time.
