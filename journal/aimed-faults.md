# Faults that random runs never made

**The problem.** Hours of `strandlab faults` and thousands of simulated seeds broke no promise at ae54dc6. A dozen aimed scripts broke several in minutes.
The checker was not at fault: it flags every one of those histories at once. The rig never made them, and each time for the same reason.
**Every fault had been shaped to stay inside what the product was known to survive.**

| The rig's habit | What it hid |
|---|---|
| `recover` always left a survivor with every commit, so that one ledger could judge the whole run | No replica ever held an abandoned history |
| `rollback` waited until the other voters had seen the disk's later work, as the manual's caveat asked | A rollback with no witness |
| Disks were full, hung or lost, but no call ever just failed | A passing error that cost a seat for good |
| Users checked how each transaction ended, as the manual told them to | What common client libraries show their callers |

## Judging a history that is abandoned

The checker needs a final ledger as its witness of the order, and a recovery from a backup has several. Two ways were open.

- **Teach the checker a tree of histories.** Every check would need to know which branch a reply belongs to, and a reply on the wrong branch is the very bug.
- **Audit before each recovery, and rewind the record to the backup.** Each history is then an ordinary record, and a read from any other is a plain `snapshot` violation.

The second took one five-line method, `Recorder.Rewind`, and no change to any check. Its price is that load stops before each recovery, and that a device gets no stale
read until its first fresh one, since until then it may rightly show what it has. `recover` still covers a recovery in the middle of the load.

## On the old code

Each row is one run of 15 s against ae54dc6 with `--only`, at 400 or 600 requests a second. The same runs on the fixed code find nothing.

| Fault | Violations |
|---|---|
| `stampede`, with users who ignore the ending | 655 `snapshot`, 73 `fresh_read`, and 3,580 labels |
| `recover-again` | 52 `snapshot`, 24 `real_time`, 22 `fresh_read`, 15 `own_writes`, 10 `converges`, 7 `serializable` |
| `unwitnessed-rollback`, seeds 1 and 2 | 1,462 and 926 acknowledged commits lost, among 18,275 and 7,221 violations |
| `voters-lack-descriptors` | 14 `converges`: two voters gave up their seats for good |
| `touched-files` | 12 `converges`: all three did |
| `no-descriptors`, on one node at any moment | None. What is open stays open, so the shortage must meet a voter that has to read its old log |

Of the simulation's first 43 seeds, 20 failed on ae54dc6: 13 showed commits of an abandoned history, two lacked their own, three never mended a rolled-back voter, and two hung.
The simulation has no HTTP, so the default URL's old behaviour can't be shown there.

**Two wrong first tries.** The unwitnessed rollback passed on the old code, because the laggard stayed up for a second after the snapshot and so was a witness itself. It now goes down first.
And the simulation failed a third of its seeds on old and new code alike, since an abandoned history is exported to the real disk and the simulated folder wasn't there.
A test that fails on the old code proves nothing until it passes on the new.

## What they found in the fixes

- A device that was no voter in its backup recovered, then asked its relays for its mark, found the previous recovery's, and gave up the seat that it had just made. Two seeds in 330.
- One `EIO` from a page file marked the replica as damaged for good, which stopped a sole voter's strand with every byte intact.
- A change to the checker, for transactions that run on a voter, took them out of `fresh_read` and `no_quorum` along with `monotonic`. Review put them back, with a story that fails without.
