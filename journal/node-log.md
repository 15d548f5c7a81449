# One log for the node

**Decision:** every strand's entries and votes go to one append-only log, written and synced by one thread. Pebble stays, for records and as an archive of the entries that outlive their segment.
[The format](../docs/formats/store.md#the-log) has the detail.

## The problem

With each entry a Pebble batch, the log was a sixth of [a payment's cost](measuring-density.md), and an append could block, which a loop can't allow. At 100 payments a second over 2,500 strands, three hosts dirtied 220 kB for each.

## Where old entries go

A voter keeps at least 1 MiB of each strand's entries, for peers that are behind and for results. So a host may keep 10 GB, which no start can read through.

| Option | Why, or why not |
|---|---|
| Copy live entries to the log's head | Not built. It rewrites idle strands for ever, needs a saved index of millions of entries, and must write to free a full disk |
| A file for each strand, or slots in its page file | Not built. It should cost least for each entry, but needs its own trimming, salvage and migration |
| The log as Pebble's write-ahead log too | Not built. It keeps one order for everything, but a flush can still overtake the log, and the outbox's salvage would be new |
| **Pebble, under the keys that entries always had** | The log stays under 64 MiB, and an idle strand pins nothing. An old folder is one whose log is empty, so no migration can be interrupted |

`BenchmarkLog` adds a million entries of 250 bytes to 2,500 strands that keep them all. On one core, with its files in memory, once each:

| | µs for an entry | Bytes written |
|---|--:|--:|
| Straight into Pebble, without the old wrapping | 9.6 | 1,650 |
| The log and its archive | 8.4 | 1,740 |

**That is far less than we had guessed.** By the profile, well over half is the archive's. So for strands that keep their entries, the log mostly moves work off the commit path. Strands that trim before their segment is retired, as busy ones and phones do, skip it.
A run that logs under 64 MiB never pays it, which flatters short benchmarks by about 5 µs on each host.

Pebble's own records cost a busy host ten syncs a second, for the witness's counter. We left them there.

## Two orders in place of one

Batches and the log are synced apart, since one after the other would double a slow disk's wait. What relied on one order:

- **Entries, then a record.** A synced batch first waits for the log. Only the outbox and the witness commit without a sync, and neither depends on an unsynced entry.
- **A record, then entries.** A membership is shown to the strand only once it is durable.
- **The slate** holds both counts. Their sum would let a batch that a kill kept from the slate stand in for an acknowledged entry.
- **A restore of only one** is caught by the pulse. Each sync of Pebble also saves the log's length, which a power cut can't take back.

Damage to the log used to cost every strand its whole log. It now changes the disk id, leaves the outbox alone, and costs a strand only what follows an entry that it has lost.

## Pages

| Change | Gain |
|---|---|
| A follower decodes up to 64 small entries together, when its pages are wanted | 15.2 to 8.5 µs for an entry, in one run of `BenchmarkFollowMany`. It holds no changed pages meanwhile |
| One of several voters puts a small checkpoint off until it has been unused for 5 minutes, and not 90 s | 2 to 4 checkpoints in place of 100, for payments 3 minutes apart. It costs memory, up to an eighth of the limit or 512 MiB |
| Zeros ahead of a log are written 4 kB at a time | The kernel charges a sync one block, and not a large folio. Not measured apart |
| Superseded pages are recycled, 16 unchanged ones are kept, and the disk's health takes no lock | Not measured apart |

An only voter still checkpoints as before, since nobody else has its log. The quota keeps its lock, which is never held across a wait.

`strandlab density` ran once for each row, with seed 1, on ext4 in memory and on cores that other work overloaded. All audits were clean.

| kB for a payment | `disk_kb` | `device_kb` |
|---|--:|--:|
| Before, at 100 a second for 30 s | 220 | 96 |
| After, the same | 12.3 | 42 |
| After, at 100 a second for 9 minutes | 12.4 | 39 |
| After, at 600 a second for 30 s | 4.6 | 17 |

- **The short runs end before the checkpoints that were put off.** After the long one, saving all that was owed wrote about 6 kB more for each payment to the device.
- **So `device_kb` misses 30 at 100 a second.** About 13 kB of it is the lab's own: its fifty payers and its canary share that disk. The hosts' part is at most 26, or 32 with what was owed, and includes the file system's journal for everyone.
- The run before the change at 600 a second collapsed for want of cores, and says nothing.

## Idle hosts

With 10,000 idle strands in folders of the earlier layout, a server used 0.4 to 0.6% of a core, and served 1.7 s after a crash and 0.5 s after a restart. **Its memory is 470 to 515 MB, against a target of 200.** The earlier program took 520 to 550 on the same machine.
About 27 kB of each strand is live, and thinly spread: the courier has 3.5, the councils 2.5, the roster 2.3, the membership 1.8 and the Raft group 2.7. Trimming those can't halve it.
Closing idle strands would, but a closed leader needs an election, which a cold payment would wait for. Neither was built.

## What went wrong

**A trim inside a retirement lost a strand's later entries at the next start.** The archive's state ended at one entry, and the trim dropped the next from memory, so nothing held its segment back. The rest of the log then no longer continued the archive, and was passed over under the same disk id.
The sweep of power cuts passed it, and found it only under the race detector's timing. `TestATrimDuringARetirementLeavesNoGap` now sets it up by hand. A strand whose last record doesn't fit now also counts as damage.

## What a review found

A model that had not written the code read it, and showed each of these by a test that failed.

| Fault | Now | Test |
|---|---|---|
| **A commit was acknowledged that one disk of two had.** A strand that is reopened, as after a panic, finds entries in its log that are only in memory, and Raft acknowledges what it finds. The mark to wait for was kept with the seat, which had gone | The log itself says what is unsynced | `TestAReopenedVoterAcknowledgesNothingThatItHasNotSynced` |
| **A diverged replica gave up its commits with no copy kept,** if a read failed while it decoded postponed entries. Taking a snapshot could not fail in that way before | It tries again | `TestAFailedReadDoesNotAbandonPostponedCommitsUnkept` |
| **One failed read let a copy overwrite commits that the strand lacked.** This is older than the log, and was found by looking for more of the last kind | The copy tries again | `TestAFailedReadDoesNotLetACopyOverwriteCommitsThatTheStrandLacks` |
| An idle strand did pin the log, on a disk with no room to archive its entries. All that the others trimmed piled up behind them | It trims them. A strand that can't be opened, or whose pages are damaged, still can't | `TestAnIdleStrandThatCannotBeArchivedDoesNotPinTheLog` |
| The last segment was deleted while open. Unix keeps its space until the next write, which a full disk refuses, and Windows keeps the file, with an erased strand in it. Nothing repeated a failed deletion on a quiet node | It is closed first, and a failure is repeated each minute | `TestAQuietNodeDeletesTheSegmentsOfAnErasedStrand` |
| A follower that was read often never reached the code that starts a checkpoint, or counts its pages against the disk, until its timer fired | It does | `TestAFollowerThatIsReadSavesItsPagesWhenThatIsDue` |

A program from before the log would have opened the folder and ignored `log/`, so the folder's format is now 3. Such a build was seen to refuse it.

**What held.** No fault was found in `plan`, `finish` and `continues`. `TestChangesDuringARetirementOutlastAPowerCut` makes replacements, leaps, trims and installs in the middle of retirements, and finds the earlier loss in its first seed when that is put back.
It passes 150 seeds. One failed at first, since the model told empty data from none. Recycling and the two orders were checked by reading only. A folder whose `log/` is missing or older gets a new disk id.

**What no log can tell.** After a power cut, the last write may have been synced and have rotted since, and then passes for torn if the unsynced pulse was lost too. Pebble's log had the same limit. That was wrong as a limit: [a second sync](synced-pulse.md) tells them apart.

## Tests

The sweep has since passed 11,600 power cuts in 24 histories. Eleven safeguards were each taken out, and a test failed: the file's sync, the folder's, both halves of the rule for torn writes, the length that Pebble saves, the replay's check, the order of a salvage, the purge after an erasure, and the three rules of recycling.
`strandlab faults` found no violation in 23 damaged, restored, rolled-back, full, hung, slow and unpowered disks.

| Test | Change, and why |
|---|---|
| `TestAPatientSyncSharesAnothersOrMakesItsOwn` | It shares a sync of the log, since batches no longer wait for one |
| `TestAFailedReadDoesNotEmptyTheLog` | Terms are in memory, so the restart reads nothing. The failed read is now of an entry, and must not pass for its absence |
| `TestANewLeaderThatCannotReadItsLog…`, `TestALogThatHasFilledTheDiskIsGivenBack` | They fail the reads of segments, and count their size too |
| `TestDamagedVoterElectsNoLaggard` | It damages segments, as well as Pebble's logs |
| `TestDamageFoundWhileRunningMendsByItself` | It damages segments and tables beneath a running node, and demands that the node reopens. See [its verdict](changed-tests.md#the-nodes-log) |
| `TestAHeavyEntryTakesLittleMemoryOnAShortDisk` | It was expected to fail, and now demands [the fix](bugs/large-write-kills-voter.md) |
| The planted bug `shown-before-synced` | It moved with the code, and the simulation still finds it |
| The model in the store's tests | It gives the store copies of its pages. It shared them, so recycling poisoned what `TestPowerCutAtEveryWrite` expected, in one run |

## What to try next

- Archive a strand's committed entries as one value for each retirement, or in its own file.
- Close the idle strands that a host only follows.
- Put a small checkpoint's root in the log, which would save two blocks and a sync.
