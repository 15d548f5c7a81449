# When a host may delete a strand

**Decision:** without force, a host deletes a strand only once its removal has committed. The leader refuses the first step of leaving unless those who stay can take over.

## The problem

A host that could not leave within 15 s asked the other voters whether they voted, and deleted the strand if a majority said so (`Strand.Reliance`, last in the parent of 501bcaba).
That answer bound nobody. A model showed it with real processes, none of which failed:

| Set-up | Before | Now |
|---|---|---|
| Two of three hosts evict together, and the third is behind on 1 Mbit/s | About 88 of 120 acknowledged rows were on no device | Both are refused, and hold all 120 |
| All three evict during a long migration | No host had the strand | All are refused |
| One host is down, and another evicts | `forbidden`, and yet it lost its vote when the first returned | `forbidden`, and it keeps its vote |

## Options

| Option | Verdict |
|---|---|
| Stop saying "I vote" before asking, and count only voters that are as far on | Not built. It is a second agreement protocol, whose promise must survive a crash |
| **Delete only after leaving** | The log orders all who leave. A removal is accepted only once the seat is out of the group, so it commits on a majority of those who stay, who then hold all before it |

Leaving takes two commits, and a host can't take the first back. Calling every failure `unknown_outcome` would be true, but a refused eviction would still cost the strand a voter.
So the first step is now `Retire`, which the leader refuses unless a majority of the voters that stay is working. That is a forecast, and safety doesn't rest on it: if it proves wrong, the answer is `unknown_outcome`.

**Two wrong guesses.** We first asked only whether those voters were caught up. In an idle strand a voter whose disk hangs is, and `TestAnEvictionDoesNotCountOnAVoterWhoseDiskHangs` failed.
Now the first attempt is always refused, and the next names that verdict's log index, which those who stay must have stored.
We also dated the request by the position of its last refusal, and no host could leave: a refused change of members has none.

The same index ends an older bug. A request to leave that arrived after `hosts add` took the host's storage again. It is now refused if storage has been granted since.

**Cost.** An eviction takes 100 ms and one log entry more. A refusal takes 5 s, where it took 15. With one of three hosts down, another can't leave even if the founder is awake and could stand in.

## A removed host's copy

A host kept a readable copy until it needed the room: all 2,000 strands, five minutes after a drain. After a drain of 200 it now holds none.

| Option | Verdict |
|---|---|
| Always delete at once | With one voter left, the host may hold [the only other copy](bugs/readded-host-drops-commits.md) of what that voter's backup lacks |
| Delete after some hours | A timer only moves that loss |
| **Delete at once if two voters remain** | Two other disks then hold all that it did |

**Cost.** A stolen admin who adds two voters and removes the hosts now destroys the hosts' copies. Members' replicas remain.
A host that is restored from between its removal and its being added again has nothing to doubt its removal with. It returns by its own ticket at the relays, or by a fellow's when the strand is next used. For that it keeps the record of the strand's creator.

## The founder as a stand-in

After two of three hosts had left, the founder's phone woke, became the second of two voters, and stopped the strand whenever it slept. It now has storage only while exactly two others do, also when a host is added.

- **The last host can't leave,** nor be removed, until an admin grants storage to another device. The founder may be a phone that never wakes.
- **`create` with one host still has two voters.** Handing over would make a volunteer's disk the only one that a commit must reach, unasked, and would happen on the way to every second host too. The command says what one host means.
- Stepping down beside one host trades a second disk for staying up. The founder keeps its replica.
- We first took a founder with storage and no seat for a stand-in. So is the device that replaces it by a recovery key, which then lost its storage. The roster now records standing in. A founder that stood in under an earlier release stays until `grant NAME DEVICE admin`.

## Devices with no copy

Storage could be granted to one, and it never voted. The roster now records who keeps none: at the redemption, or by a commit before dropping or fetching. Fetching a copy unasked was the other option, but the device may have no room.

That commit first came after the drop, and a grant could slip between them: both succeeded at 6 of 13 offsets. Now each refuses what the other has done, and the log picks one. A drop therefore needs a strand that takes commits.

A review then had a drop that was given up commit after the report that the copy stays. Until its next start, the device was refused storage. The leader usually ignores such a straggler, since the report says that all before it is settled, but not while an earlier write is unanswered.
The device went by its own last report alone. Once its replica holds that report it now goes by the roster too, and corrects it again: `TestADropThatCommitsAfterItsCorrectionIsCorrectedAgain`.
The opposite order was real too: a report that the copy stays committed after a later drop, and storage went to a device with no copy. Such a device has no replica that could show it the mistake. So the roster counts drops, and a report undoes only those that it names: `TestALateReportOfACopyDoesNotUndoALaterDrop`.
The extra commit showed that a transaction whose pages were all in memory ran on after the drop, and failed only at its commit. It now fails, or begins again, at its next statement.

## What a review found

A second model read this and wrote `spare_test.go` and `standin_test.go`.

**Removing a host could stop the strand.** The founder stood in and had just gone to sleep. The leader still took it for working, unseated the host first, and was left needing the founder.
Any voter that stopped a moment before another's removal could be counted on so. A voter now counts only if it holds the commit that asked for the change. Unseating the founder first would have mended this one order only.

**No order was found in which a host deletes a needed copy.** It keeps one after losing only its vote, and saves what a recovery lacks, whether it followed that or slept through it. A power cut at any step ends with the copy gone.

| Case | Verdict |
|---|---|
| A recovered history removes the host, and an admin then chooses the old one | Nothing is lost, since the old voters went on without it. But the host stays away until `hosts add` |
| A host is removed while the only other one is dead | The founder and the host both go on voting, and the removal stays unfinished |
| A stolen admin removes the hosts | It could always delete every row on them by a commit, so it gains nothing |
| A host deletes long after it heard, as at an upgrade | It doesn't ask again whether those voters still exist. The changelog says to export first |

## Tests that changed

| Test | Change and reason |
|---|---|
| `TestAHostStaysIfItIsAddedAgainAfterAnInterruptedEviction` | It demands the fix |
| `TestAHostRestoredFromWhileItWasRemovedVotes` | The host is removed beside one voter, so that it still has a copy, and the second voter joins afterwards. `TestAHostRestoredFromAfterItDeletedItsCopyVotesIfItWasAddedAgain` has the old set-up, but needs a relay or a commit |
| The lab's checker | A host that is being removed may answer `not_found`, or refuse a stale read as its strand closes (`Dismissed`). Its outbox counts as drained once the strand is gone. `faults --only evict` had 48 violations, two of them [true ones](unfinished-calls.md). The search of its disk for later bytes shows little once it has deleted them; other removed devices are searched as before |
