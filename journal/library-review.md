# Reading Raft and Pebble against our use of them

Earlier reviews of `consensus` and `store` went by the libraries' documentation. This one read the source: `raft.go` and `rawnode.go` of etcd's Raft 3.7.0, and Pebble 2.1.7's
commit path, log writer, log reader, `Open` and table reads. It was a model's reading. Two assumptions were wrong, both about Raft. Each has a test that failed before its fix.

## Wrong

**"Raft counts a vote only once it is on disk."** That holds for the candidate's own vote, but the candidate doesn't need its own. With asynchronous writes its requests leave at once, and two other votes of three
make it leader while its term is still in memory. If it crashes then, it comes back in the old term and can win the same term again, since a voter repeats a vote for the same candidate.
One term then has two different logs. A member that got the first leader's opening entry can match the second's at that index and term, and keep entries that were never committed.

It takes a slow disk, a crash within that write, and a candidate whose log's end was not durable either, and no simulated seed had hit it.

| Fix | Why not, or why |
|---|---|
| Ask for votes only after the write | Puts two syncs in a row into every election |
| Lead, but hold back the entries | The group would be a leader that says nothing, which is one more state |
| **Queue the others' votes behind the write** | Raft's own mechanism for its own vote. It costs nothing unless the disk is slower than the round trip |

The test is `TestCandidateLeadsOnlyOnceItsOwnVoteIsDurable`.

**"A snapshot's index is where the log starts."** A device that was fed [leaps](feed.md) and later became a voter has a log with gaps. Raft offers a snapshot to a member that is inside a gap,
but we named the log's base, which that member had passed. It ignored the offer, and stayed behind for as long as that leader led and kept its log. The offer now names the first whole entry after the leaps.
The test is `TestMemberThatLacksWhatItsLeaderLeaptOverCopiesPages`.

## Held

| Assumption | What the source shows |
|---|---|
| A change of voters is never dropped silently | Raft replaces one only while an earlier one is unapplied. A tenure begins after the whole log is applied, and the leader waits for each change |
| A voter knows of one change's commit before it stores the next | The commit index is written with every run of entries, and synced before a change is applied |
| A commit index alone needs no write | Raft releases no answer that depends on it, and `InitialState` raises it to the applied index |
| Two checks of the quorum depose a leader; a transfer to oneself cancels a transfer | Both as used. Neither is documented |
| The log may be trimmed while Raft reads it | `ErrCompacted` is expected wherever Raft reads for a follower |
| A synced write covers all earlier ones | Pebble closes and syncs a log before it creates the next |
| Pebble's "fatal commit error" can't be reached | It would return success if our logger returned, but `patientFS` never lets a log's write fail once the database is open |
| Zeros ahead of the log are no damage | Only the last log may end raggedly. We expected a log that was torn before its first record to stay behind a newer one, but every start flushes, even with nothing to flush. `TestALogTornAtItsStartIsNoDamageAtLaterStarts` now holds Pebble to that |
| A table's blocks are read one at a time | Local reads prefetch through the kernel, and never ask for more than a block |

## Weaker than it looks

- Pebble tells a rotten log from a torn one by the synced offset in later records. That offset leaves out whole blocks, so it lags, and rot can pass for a tear. The pulse file, which counts synced commits, is what really catches it.
- A group that opens on entries from a feed acknowledges them before they are synced. They are committed already, so nothing is at risk but the seat: after a power cut at that moment the member would be found forgetful, and take a new one.
- A write that isn't synced stays in Pebble's own memory until its block is full, so it doesn't survive the death of the process, let alone a power cut.
