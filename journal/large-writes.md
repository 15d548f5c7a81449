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

Each chunk is one turn of the job in its member's line, so capabilities, deadlines and shares apply to it with no new code. One is in flight at a time. It doubles from 16 KiB to 512 KiB
while it commits within 20 ms of the quickest, and halves when two in a row are 40 ms late, but not below 64 KiB. The first version halved for each late one, down to 16 KiB,
and on a starved machine a write of a few megabytes then took over 30 s. A new leader, or the next transaction after a caller has gone, deletes what is left.

The rows have negative ids in the table of sessions. A table of their own would have needed a migration of every stored strand.

Measured on a shared machine, so only roughly:

| Beside payments | Before | After |
|---|---|---|
| 10 MB queued, relay capped at 2 MB/s, 20 payments a second | none for 18 s | p99 83 ms, worst 466 ms. The write takes 27 s |
| 10 MB without pause, loopback, 200 a second | p99 1.3 s and more | p99 109 ms |

**What is left.** The second run and its encoding still stop the strand, for about 13 ms a megabyte, so one write of 60 MB costs everyone most of a second. A program that needs 4 s of processor time and
succeeds holds everyone for 4 s. Adopting the trial's pages would avoid that, but any payment that grows the file changes page 0 and takes the same new page numbers.

## Memory

- The delta is compressed as it is spelled, 256 KiB at a time.
- No entry is much larger than a chunk, so the copies in Raft, Pebble and the transport no longer matter.
- The collector let garbage gather in proportion to the live heap, which doubled every peak. A collection costs only what it scans, and pages hold no pointers, so the allowance now follows the scanned bytes.
- The JSON API read a body through a decoder that doubles its buffer, and decoded each blob twice. It now reads once into a buffer of the stated length. Twenty million `{}` in 60 MB took 8 GB, so statements and values are counted.

The last two together took the sending device from 254 MB to 168 for a write of 30 MB, and the leader from 271 to 197.
That still missed four times the write plus 50 MB, at the leader and the sender.

### The second pass

Each figure is the rise in a process's peak, in MB, during one write beside 200 payments a second, with three voters, two devices and a relay on one machine of 8 cores. Rows are single runs, and each adds to the one above.

| Change | Leader, 10 MB of arguments (90 allowed) | Leader, 30 MB (170) | A queued 32 MB, its device (178) | Longest wait behind 60 MB |
|---|--:|--:|--:|--:|
| Before | 139 | 248 | 504 | 1.30 s |
| Shared pages of zeros; a trial frees its pages as it spells them; SQLite modules over 10 MB are closed; the outbox stores parts; no leaps over bulk; the matcher follows moved bytes | 108 | 195 | 141 | 0.93 s |
| Little garbage beside large buffers; chunks of 512 KiB; the program is let go before encoding | 87 | 180 | 143 | 1.10 s |
| Staged pages are saved once they pass 11 MB | 82 | 152 | | 1.06 s |
| The same with chunks of 1 MiB | 95 | 171 | | 1.29 s |
| Old pages are read on four cores; the journal grows in blocks | 83 | 157 | | 1.17 s |
| Spelling on four cores | | | | 0.70 to 1.03 s |
| The staged pages are read during the second run | | | | 0.79 to 1.03 s, against 0.83 to 0.96 without |
| Parcels | 74 | 160 | 143 | 0.77 to 0.91 s |

The second row's changes were not measured apart. Only the outbox's parts touch its third column.

- **Most of a 10 MB write's cost was not the write.** The collector's 32 MB allowance filled with its buffers, on top of it. The first rule shrank the allowance as pointer-free memory grew, but a busy strand's unsaved pages are such memory too.
  The rule now goes by what is allocated: over half in objects of more than 32 KiB. `strandlab peak` can't tell it from no rule.
- **Less memory cost time.** What the runtime has given back must be faulted in again, and in a virtual machine that is most of the second run and of reading old pages. More cores don't help with it, and nor did reading early.
- **Replacing a value was the worst case, and no test had it.** `DELETE` and `INSERT` of 10 MB without pause gave others a p99 of 1.3 s. The new value took the old one's pages, the staged pages were left empty, and the matcher indexed only pages that were rewritten. So all 10 MB went in one entry.
- **A deletion took its size on every replica,** since the decoder read all the old pages first. It now keeps only those that are copied from.

The worst of three runs at efb1551, with new random bytes in each:

| One write | Allowed | Leader | Follower | Sender | Another device | Others' longest wait |
|---|--:|--:|--:|--:|--:|--:|
| 10 MB of arguments | 90 | 85 | 42 | 61 | 53 | 121 ms |
| 30 MB of arguments | 170 | 167 | 122 | 148 | 130 | 486 ms |
| 32 MB, queued | 178 | 176 | 125 | 144 | 135 | 509 ms |
| 60 MB made by SQL | 290 | 197 | 205 | 208 | 204 | 998 ms |

Beside 400 payments a second, 10 MB values without pause left the others a p99 of 162 ms, replacing such a value 235, and doomed writes of 450 MB 33. There was no election.
These are all within their targets, but several only just. The command's collector settings are part of that, and an application in Go has its own.

## Sealing what is staged

A write that passes its trial can still be rejected in its place, or cancelled, and by then its bytes were in every member's pages.

| Option | Why not, or why |
|---|---|
| Hold staged entries back from feeds | Fresh reads on phones would wait for the whole transfer |
| Encrypt the rows, and have the delta decrypt old pages | Ciphertext doesn't compress, so text would travel at several times its size. The decrypted copy is one more in memory |
| **Compress, then encrypt, and give the delta the result as more pages to copy from** | The old pages are only hashed, so the opened parcel takes their place in memory. Text also takes fewer pages while it waits |

SQLite decides where a row's bytes go, but its overflow pages are filled from the row's end. With 512 bytes in front, each frame of 4,092 has a page to itself. The leader finds those by a tag.
The delta lists them, rather than having each replica search: any member can see the tag, and a forged frame must not make two replicas differ.

## Twelve at once

Once, 7 of 12 inserts of 25 MB failed, and nobody knew why. One at a time they all commit, and so do twelve at once that make their own bytes. Twelve at once with the bytes as arguments gave exactly 7 failures again.
The leader holds 64 MiB for a member, so it refused three. Four more ended as `unknown_outcome`: each had been sent twice, and the device heard of only one copy's refusal.
The device's window counted transactions and left large ones out. It now keeps large ones back while 16 MiB are on their way, which costs nothing, since the leader runs a member's one at a time.

## Slow links and slow disks

**A write of just under 1 MiB held others up for 19 s at 1 Mbit/s.** Any program could change 256 pages without a trial, on the guess that most would cost a few bytes, and `randomblob(1000000)` fills 245.
A lower count would have sent every update of a few dozen rows to trial. So the engine compares each page after the first 16 with its old version, in blocks of 64 bytes, and stops at the bytes that may go in one entry.

**With syncs of 300 ms, 6 MB took a minute.** The pacer measured chunks against the quickest, which was the first, since only that found the disks idle. All others seemed late, and stayed at the floor of 64 KiB.
That floor was also too high for a slow link, where it is a second. Both had one cause: the pacer never learned what a commit takes with no bytes. It now has no floor above one page, and whatever two chunks of that size take is the measure.
A chunk may add 40 ms to it, or half. The price is about three more small commits for each large write.

In the pacer's model, 6 MB takes under 30 s on three kinds of slow disk, and no chunk adds over 120 ms from 1 to 1,000 Mbit/s. With real nodes on the virtual clock, the megabyte leaves under a second of queue on a shared 1 Mbit/s.
Neither was run again on real processes, and nor was `strandlab sizes`.

`TestALargeEntryCrossesASlowLinkToAReturningVoterOnce` and `TestAFollowerWaitsForEntriesThatAreLongOnTheirWay` got their large entry from the first bug. Each now stages one write first, which shows the links to be fast, and demands what it did.
