# Evidence from outside the disk, and voters that vouch for one another

**Decision:** a signed mark at the relays proves a rollback. A change of file identity is only a doubt, which a roll call of all voters lifts. Nothing else costs a seat.

## The problem

[File identity](disk-identity.md) both missed rollbacks and cried wolf. Three scripted cases showed it at ae54dc6, where random faults had shown nothing:

- Writing old bytes over the changed files of one voter, while the only other holder of a commit was down, spent one credit twice.
- `chown -R` on every voter ended in `no_quorum` until `recover`. Containers do that at each start.
- Every panic under Raft's lock was taken for a lost log. etcd's library panics on any read error, so three seconds without file descriptors cost two voters their seats.

## Noticing a rollback

| Option | Why not, or why |
|---|---|
| Ask all voters at every start | An ordinary restart must need only a majority |
| Believe a device that says it was acknowledged a later commit | Devices may lie, so any member could unseat every voter. Signing each verdict would cost a fifth of a payment's budget by estimate, and the device may be asleep |
| A mark for each strand | A host has 10,000 |
| **One signed count for the node, at its relays** | A relay can hide it but not raise it, so it never cries wolf. It costs a busy node one small record a second for each relay, and an idle one nothing |

Details that each closed a hole:

- A relay is read before it is written, each by itself. Otherwise a node that started while one relay was out of reach would overwrite the evidence there.
- The 2 s that a silent relay is given run from the first sign that the network works, not from the start. Otherwise booting offline would skip the check.
- Marks are filed under a lineage, not the disk id. A `chown` changes the id, and a snapshot from before it would then have found its own old mark, and nothing newer.
- A copy whose original may be running starts a lineage of its own. In the first design, starting a backup on a laptop would have proved the real server old at its next restart.
- The counter rises after a sync of the log, not after applying. Votes and acknowledgements are the promises.

A false mark would be as bad as a missed one. The first test rig let an unplugged node go on publishing while it closed, and every voter came back proven old. So a count is published only once it is durable.

## Lifting a doubt

Every commit is on a majority. So if all voters answer, and fewer than a majority have lost anything, the best log holds every commit and the highest term covers every vote.

| Option | Why not, or why |
|---|---|
| Ignore a change of `ctime` alone | `cp -a backup/. data` changes nothing else |
| Trust a touched folder whose mark is current | It would make a restore by `cp` depend on the relays' honesty, which it didn't before |
| Only the voter with the best log resumes | The others are usually an entry behind, so no majority forms |
| Fetch the best log first | A second way to copy uncommitted entries |
| **Resume at once, but vote for no log worse than the best** | Raft does the copying. The floor is two numbers, and never needs clearing, since any later term passes it |

A touched voter prefers the roll call to a new seat, because a new seat costs each strand four commits and two councils at every start of a container. It keeps its term, so an idle leader stays the leader.
A copied voter prefers a new seat, since two processes with one Raft id can vote twice.
An only voter's copy first resumed unless a mark spoke against it. The tests of `recover` showed what that meant: a week-old backup, whose mark has expired, would silently drop a week of commits. It now needs a mark that speaks for it.

Two traps were found by reading, before any test. A leader's log is written in parallel with its followers', so its answer waits for what it has accepted; and the answer is synced, or a crash could leave a floor that no log reaches.
And a voter in doubt follows the feed meanwhile, which used to cut its log at the fed entry. A lagging source could so have erased the very entries that it was about to vouch with.

## Errors that prove nothing

Two more false alarms came from the simulation, once it had repeated recoveries and passing read errors.

- A restored admin that had not been a voter asked its relays for a mark only after `recover` had made it one, and dropped the new seat. A seat taken since the start can have forgotten nothing, so it is now kept.
- One EIO made a page damaged for good, which stopped a strand whose only disk had merely been reset. Never believing EIO would leave a bad sector unrepaired. It is now believed after 5 s, and only while the rest of the file can be read and the disk takes a synced write.

## What stays undetectable

[Later work](last-caveats.md) narrowed this: marks are on the relays' disks, and a voter with none waits.

A rollback that leaves file identity alone, when no relay and no voter that saw later work can be reached. The voter then receives exactly what one that merely restarted would. If it helps to elect a leader
that lacks a commit, the voters that held it see the contradiction in the leader's first append. They copy afresh and keep their seats, or three running voters would have no majority.
