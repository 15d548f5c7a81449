# The second audit

After the first release the transport, the commit client, Raft's driver, histories, the feed and transactions were all rewritten. A reader who wrote none of it
went through the riskiest parts against the promises, and wrote a test on the virtual clock for each suspicion that survived a second reading.
The transport, catch-up, the store and quotas were not read. Raft's driver was compared with what the library documents, and not line by line with its source.

## Wrong answers found

Each has a test that failed before. Hundreds of simulated seeds had missed the first three: each needs two rare events within about a round trip.

| Finding | Cause | Now |
|---|---|---|
| **The outbox could report a committed payment as failed** | A device spares the leader a cancellation once every copy of the transaction has been refused. A late refusal of an earlier *cancellation* was counted as one of those | It is ignored. The last story in `courier/testdata/abandoned.txt` |
| **A transaction on a voter could see two snapshots.** A transfer showed in one account and not the other | After a second's silence the leader is asked again, under the same session id. It replaced the session with a newer one, and the device went on from the first answer | Each call opens its own session. `TestATransactionThatAskedAVoterTwiceKeepsOneSnapshot` |
| **A fresh read could miss a commit** after a voter was rolled back and no relay held its mark, though the leader was a witness | When the counting of a read's answers moved to the device, the leader's check of stamps stayed behind. The voter confirmed a deposed leader for the round trip before it was told | The device makes the same check. `TestARolledBackVoterConfirmsNoReadForALeaderThatKnowsBetter` failed 10 runs of 20, and then none of 40 |
| Half a surrogate pair became U+FFFD, in a UTF-16 script and in a JSON request | Three libraries each replace it without a word | Refused, with the line or the escape |
| A view or trigger from the first release could read a private table | The authorizer isn't told of a table joined with `USING` | If the schema has such a definition, each statement's compiled code is searched for the table |

Two of the first three have one shape: a saving moved a decision from the leader to the device, and one thing that the leader knew did not move with it.

**The rolled-back voter.** The first test passed, because it read five seconds after the restart, when the leader had long told the voter. Only reads that raced the restart failed.
Having a voter stay silent until it has heard a leader was considered. That narrows the window without closing it, and costs an idle strand a round after each restart.
Instead a follower's answer to a read carries its stamp, and the leader's what it has seen of each voter: about 25 bytes a voter, and no packet. The leader gives only what it has seen since it started.

**The private tables.** Noting which views a statement uses would be cheaper, but the authorizer can't be relied on to name a view that is flattened into its query.
FTS5 compiles its own statements on a view that is its content, which that search never sees. They always read the view's columns, so the authorizer refuses those of any view whose own code opens a private table.

## Planted bugs had rotted

Three of the simulation's twelve plants named code that was gone, so `--plant unsynced-log`, which must fail, failed only to build. A test now holds each plant to the source.
Two were then never caught, because the product had gained a second guard. They now remove both.

| Plant | Seeds that fail |
|---|---|
| `unsynced-log` | 4 of 60 |
| `never-rests` | 53 of 60 |
| `feed-to-removed` | 0 of 400; with the limit on a device's log removed too, 26 of 100 |
| `rollback-unwitnessed` | 0 of 60; with the relays' marks ignored too, 17 of 100 |

## What held, by reading alone

- The read index, across changes of voters and histories. Acknowledgements and votes wait for the sync, also where a write is skipped.
- Refusals for deadlines and overload: each is for one copy, and a staged write never expires.
- A leap is checked against both ends' checksums, never spans a change of members, and names every table that its entries did.
- A transaction on a voter that an error has ended can't be committed.

## The way through

A payment goes `Update`, `txn.Manager.Retry`, `Tx.Finish`, `Strand.submit`, `courier`, `sequencer`, `consensus`, `replica`, and back as a verdict. Each step has one job.
The detour is between `txn` and `strand`, which call each other through an interface whose methods mostly forward. A join is short: `join` redeems, `role` says to copy, `catchup` fetches, and the first copy counts as verified.

`deadcode -test` finds nothing. A search for repeated lines found only generated code, imports, declarations, and four helpers for the earlier or later of two times, now two in `task`.

| | First release | Now |
|---|---|---|
| Constants of type `time.Duration` in the product, local ones too | 263 | 251 |
| Methods of `strand.Strand` | 158 | 178 |
| Its atomics | 15 | 12, and more inside `chores`, `voting` and `outline` |
| Its locks | 4 | 4 |

The transport's durations are now one table of 34. The other 217 are spread over 30 packages, and little asserts how they relate.

## Caveats that a design could still remove

| Caveat | Design |
|---|---|

## The worst weaknesses that remain

1. The device judges more and more: quorums, final refusals, which history is true. The three worst wrong answers were on its side, and random faults found none of them.
2. `strand.Strand` still knows every role, and has grown. Its state is separate atomics, whose consistency rests on the order of stores.
3. A transaction can run in five ways: locally, after a wait for its own writes, in a chain, speculatively, or on a voter. Validation keeps commits right, but what a read-only one is shown rests on each way's own code.

A fourth, that a voter's floor was never lowered, proved true and is [fixed](last-caveats.md).
