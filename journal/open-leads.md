# Faults with no test yet

Models saw each of these once, or found it by reading. They are where to look next. Bugs with a test are in the [known issues](../docs/known-issues.md).

## Could lose data or answer wrongly

Not tried: strands near 8 GiB; operators' commands on failing or hung disks; a sleeper behind a full relay after a removal.
A lagging voter, crossed with a second membership, was the richest ground.

Followed up, and no loss:
- Rebooted hosts of b063cec2 never froze after an upgraded admin's recovery that the third had followed. That is [a bug of that release](bugs/rebooted-old-storage-never-freezes.md), whose fix has to be in the hosts, and has been since a54737ec. Such hosts have no quorum, so they commit nothing meanwhile. The old program was not run again.
- Two devices that had been full for 13 minutes had equal replicas 20 s after they got room, but their feeds were far behind. On the virtual clock, with 780 commits, a phone's feed and a voter's each gave every commit in order within 2 s (`TestAFeedMissesNothingThoughItsDiskWasLongFull` keeps 130). That clock doesn't count the work of reading them, which in one process was under 1.5 s for 8,000. So it was probably only that work, but the first run was not repeated.
- A light device logged that a transaction in doubt could not be put in the outbox, whenever its caller's context had ended. The sender recorded it a moment later, and its ticket gave the true outcome even after a kill. But that kill left it unlisted, and the message blamed a sound disk. It is now recorded before the call returns (`TestAWriteWhoseCallerGivesUpIsInTheOutboxAsItReturns`).
- A removed admin who had recovered, and then made a direct write there, doesn't show `removed` when the old voter returns. By reading, that is [the rule](../docs/formats/protocol.md) at work: a founder goes back by itself only if its outbox holds every commit since. Otherwise it halts until its user chooses.
- An only voter's vouched rollback doesn't bar the restore of a file with no mark. By reading, `vouch` refuses a disk that anything shows to be old, so this needs an operator's false word, which the guarantees list. A marked file from the lost stretch is still refused. Counting each `vouch` as a fork would refuse plain SQL files after every true one.
- A lone old host that returns after a guest's recovery keeps that guest. That showed again. One of three voters is no majority, so it may neither follow the recovery nor commit: its write got `no_quorum`, and its status named the recovery. It holds the room until a forced eviction, which worked.
- A host whose restored disk brings back a barred guest doesn't leave it by itself while one of its relays is dead. By reading, that is the rule at work, since that relay may alone know that the bar was lifted. Nothing is deleted, and `guests evict`, or dropping the relay from `--relay`, ends it. Nothing tells the operator so.
- A voter once reached no relay when it restarted 6 s after its pool had followed a successor. Devices now save a relay's successor, and `TestAVoterThatRestartsAsItsPoolFollowsASuccessorFindsIt` could not repeat it at 0, 1 or 6 s.
- A strand that can't be opened doesn't pin the node's log while there is room: by reading, retiring a segment copies its entries to the archive. On a disk too full for that copy the log can't shrink until the strand is evicted or forgotten, which keeps commits that may exist nowhere else.

## Could stop a strand or a device

- If the only voter with the memory for a queued write stops just before it, and is back 5 s later, the write waits for about 100 s (2 runs of 2). By reading, `Group.Offer` spends that voter's one offer a minute while it is dead.
- A device that starts while DNS answers wrongly for its relay's name can't find that relay, since [the last good address is kept only in memory](relay-names.md#a-name-that-changes). It has only its strand's other relays until the name is right.
- With a relay of ae54dc6, a new phone got `no_quorum`.
- By reading, 1,024 abandoned openings of one strand whose file hangs have every dormant strand refused.

## Slower than before

When all three pairs of voters end up at one full relay, and the phones at another, the simulated flood of the relays' links has [under half its usual goodput](full-relays.md). That is about one seed in seven.

## Not traced

- Just after joining, a device once got `history_gone`. That was [before a fix that may explain it](changelog.md#who-holds-a-history), and 120 devices that tried since did not.
- At full size, devices that shared a swamped disk [logged 1,764 times](where-the-time-goes-at-full-size.md#failures) that a transaction in doubt could not be put in the outbox. By reading, the caller gets `unknown_outcome` and a ticket, and the entry waits in memory for the disk. The audit found no wrong ledger, but nobody traced those entries.
- With 13 long faults on four cores, `evict` and `full-hosts` [made no progress for 90 s](ci-lanes.md#what-went-wrong).
- Of two [storms on one cluster](storm.md#the-third-cluster), the first refused payments for 7 s and the second none. We don't know if the code, the machines or the strands' size made it so.
- A join got no answer in 31 s, [partly while the machine stood still](closing-the-losses.md#what-found-the-new-faults) (`strandlab faults`, seed 270105).
- The simulator's `TestSeeds/23` failed once at b93fcbfe, on a loaded machine. From 90 s into the run, two payments of one device got no answer in three minutes. That seed rolled an only voter back. It then passed 1,400 repeats, and since the simulator has drawn seals, it tells another story. It looks like [the gate that kept callers waiting](bugs/gate-keeps-callers-waiting.md), but that is unproven.
- When writes overlap at an only voter that has no relay, some get `unknown_outcome` where a lone one gets `no_quorum`. It seems that the refusal of one makes the device send the others again.
- A former fellow can have a host that deleted a strand list it again, empty and within its creator's quota, since a ticket's date of joining is not signed. That is from reading.

## Tests

- A feed on `3g` still gets [under half its link](full-relays.md#a-feed-on-3g) in one start of 600.
- The lab's checker is looser than the manual about queued writes across a lost disk. It accepts [some rejections for order](bugs/revived-write-commits-late.md#what-the-lab-demands) that the manual doesn't.
- `FuzzFrames` and `TestAStrandWhoseOnlyRelayIsGoneCanBeMended` each failed once, and left no record. They have since passed 300,000 inputs, and some 400 runs on a loaded machine.

## Wrong refusals and messages

- By reading, `recover --from` asks for `--overrule` if the device's own copy is over 1,024 tenures older than the backup. It also says that a recovered strand holds all that a backup does, if that adds only withdrawals or rejections.
- An overloaded API learns one patience for all the clients that state none. One that hangs up early has the others told after 0.4 s for a minute, which slows a flood less. Requests that bypass the gate teach it nothing. That is from reading.
- A storage device held a payment and a remote read for 25 s, and then said `catching_up`, though it was current all the while (`strandlab faults`, seed 44001, on a machine at three times its load). A remote read no longer passes on a voter's `catching_up`, but the wait is not traced.
- With no network, `--expires` [goes by the device's clock](bugs/expires-by-wrong-clock.md), as `invitations` always does.

## From the searches of members, devices and upgrades

All are from reading, unless they say otherwise.

- A device that was once restored may still report a false loss when it is invited back.
- A browser's start grows with its outbox, to 21 s at 98,000 writes.
- A voter that applied a removal under the last release doesn't list that seat as departed. An old phone shows `maybe_undone` as `rejected`.
- Seen once each: a false `history_gone` from an old voter across a leap; two of 360 `Update` calls ran out their 20 s at a round trip of 200 ms.
