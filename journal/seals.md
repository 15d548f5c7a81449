# A clean stop leaves its proof at relays

**Decision:** a voter that stops cleanly deposits a number at up to three relays, and saves that on its disk. One later start spends it, at every one of them, and votes without a roll call. A power cut still needs the other voters, or a person.
`internal/trust/witness/seal.go` has the steps and the argument, and `internal/lab/reboots` the model.

## The problem

A [rebooted voter](restarts.md) waited for all the others. A model that used the fifth release on real processes found how much that stops.

| | Then | With seals |
|---|---|---|
| In a pool of five, one host dies and another reboots cleanly | 26 of 60 strands stopped until `vouch` | None stops |
| Three laptops take turns, two at a time | No commit in four spells | All four commit |
| A pool of four loses power, and one host stays dead | 30 of 40 stopped, and three operators each had to act | They stop until the keeper's one `pool vouch` |

## Why not power cuts too

Cut A and B off from C and the relays. They go on committing. Now all lose power, A dies, and B's disk goes back to the moment of the cut. B, C and the relays hold just what a plain blackout at that moment would have left.
So a rule that survives the blackout must refuse those commits. A voter may skip the roll call only if it had already given up committing without a witness, and for a stopped one that is free.

| Option | Why it lost |
|---|---|
| A majority of the named relays | Two majorities may share only the liar. The model loses a commit |
| Idle nodes seal too | The next payment would need relays, and busy hosts never idle |
| A relay's receipt stands in for an absent voter | It alone covers power cuts. But votes, fresh reads and early verdicts all need one, and it may never go on without: the model lost a commit for each of those four. With a voter away, each commit then waits for a relay's sync. That model is in the commit "Add a model of restarts" |
| A standing mark, for as long as all voters keep up | It waits for the slower follower, and laptops would still need seals |
| A seal against one dead peer | It covers a later power cut, but no blackout, and readers must honour it |

## What changed between the prototype and the product

The prototype made the last mark the seal, and took the token off the slate for good. Each change below went into the model.

| Change | Why |
|---|---|
| The deposit has a register of its own, which changes only by compare and swap | Marks are renewed, refiled when a relay restarts, and must not be replaced before they are judged. Each of those was a way to spoil a seal or bring one back, and spending had to wait for the judging. The model had always had a separate register |
| The relay's answer has a new shape | An earlier relay answers any unknown request with the byte that means "none refused". It would have passed for one that had synced |
| The deposit comes first, and the seal is saved after the network has closed | "The node says nothing more" then holds by construction. A deposit that no disk knows is harmless |
| The incarnation spends it, and not the run | A kill between the spending and the last of a host's thousands of seats would have left the rest in doubt |
| The stop begins the next incarnation, and the slate goes on proving that | See the only voter, below. The token must be off the slate while the seal is saved: otherwise a kill just then lets the disk from before resume, and the sealed one too. The model finds that in 1.5 million states |

**An only voter must not use a seal.** Neither the prototype nor the model had one. Its roll call needs only its own strand's relays, and nobody else saves its claim. So it can commit while the named relays are down, go back to the seal, spend that, and skip the relay that has the later mark. This was found by reading.
Leaving such a seat in doubt would have made every clean restart wait for all its relays. So it stays out of the seal, and the slate proves it as before (`TestASealLeavesAnOnlyVotersSeatToItsOwnProofs`). On a node that also has other seats, its history's positions now leap at a clean restart, as they did at a reboot.

**A wrong idea: keep the incarnation, and mark the seats.** A start that the slate proved could then have taken its old claim for a fresh one (`hasWonClaim`), and voted with the seal unspent. It was never built.

**Another: deposit at the start,** so that a stop needs no network. It is as safe. But it names relays that were up long ago, and makes a plain restart on a network with dead relays wait.

**An idle laggard never caught up,** as in the prototype, which probed again after a second. The cause is that the voters' answers come while the seat is still empty, and the next probe is dropped as too soon. A seat that starts now acts on the answers that it has had.

## The operator's word

`vouch` and `--trust-disk` let a seat speak with the seal unspent, and the model then loses a commit to a rollback. It loses none if the disk goes back only once the run has spent it. So unspent deposits are kept across starts and later seals, each run tries them, and `doctor` and an alert warn meanwhile.

A keeper can't see the machines. So a host takes `pool vouch` only if a relay has shown its mark and its disk id is unchanged. It goes by its own copy of the pool's roster, so a keeper whose removal it has not heard of is obeyed.

The first `pool vouch` missed a host on real processes, though its tests passed. The keeper still had a session from before the blackout, in which the one question was lost. The pool's own voters are probed anyway, so only the others were hit, and the test's keeper had just started. It now repeats the question, and the test's keeper stays on.

## How it was checked

| Check | Result |
|---|---|
| The model's quick searches, and those with clones, lying relays, the slate and a stop cut short | Safe in 8 searches, of 28 million states. Each of 13 weaker rules, and both stated limits, loses a commit or gives a stale read |
| The other nine searches of `-thorough` | Safe for the prototype's rule. They have not been repeated with the changes above |
| The simulator's plants `seal-spent-twice`, `seal-of-one-relay`, `slate-proves-sealed` and `never-seals` | Caught at seeds 10, 25, 61 and 9. The first three lose an acknowledged commit |

The simulator's relays lie. The fault lab's only go back, which has the same effect on a seal.

## Two waits that are left

After a power cut, [four or six voters](restarts.md#four-and-six-voters) still wait for one that is away, and one of five can still be caught [between two seats](restarts.md#two-waits-that-stay). Clean reboots meet neither.

One rule would end both: a roll call that needs only enough proved voters to meet every majority, which is two of four, or three of five or six. The voter would then never leave its seat. By argument alone, it also needs these:

- Each who answers moves to a later term. Or an absent leader could add their acknowledgements to one that the seat has forgotten, and so could a device that waits for an early verdict.
- A candidate that learns of such a claim drops the seat's vote.
- The absent voter is known to have applied the last change of voters.
- Every voter has a release that does all that.

It has not been built. It changes how votes are counted, and the model has no fifth voter to check it with.

## What it costs

Commits pay nothing. A stop takes two round trips and a sync at each relay, beside its last mark, and 2 s if none answers. A start takes one.
One wait is new: a clean restart with no reboot, while a voter is away, needs one of the named relays, where any relay of its strands would do (`TestTheMachinesMemoryDoesNotProveASealedDisk`). It also waits if one has lost the deposit meanwhile. The slate alone can't prove a seat that a seal could prove again.

A host names only its own relays, since a guest could list one that lies or falls silent. A laptop names those of any strand that it stores, so one strand's relay can be trusted with another's seat, if no other answers.

## What a second reader found

**A restart that the last release survived stopped the strand.** At first a clean restart needed every named relay, even with no reboot. Three voters and three relays ran as real processes. One of each was killed, and a second voter was restarted.

| Program | First commit |
|---|---|
| The last release | 2.1 to 2.3 s, in four runs |
| With seals | None within 12 s |
| Going on without a silent relay | 6.1 to 6.5 s, since a roll call had to fail first |
| And holding roll calls back for that | 2.1 to 2.2 s, in three runs |

So a start that the slate has proved ever since the stop needs one named relay, and no refusal from the others within their time. That relay then refuses every copy, and the silent ones are spent when they return.
This has a price. Until then, only the relays that answered are trusted, and the guarantees say so. It is the position that the node would be in if the silent one had died before the stop.

| Option | Why it lost |
|---|---|
| The slate alone | The seal stays whole, so a rollback to it passes though no relay lies |
| A claim at the voters that are there | The sealed disk and the absent voter are a majority that never heard of it |
| Any start that the slate proves | A rolled-back disk would only have to restart once (`TestARestartLendsARolledBackDiskNoProof`). So the seal names its successor |
| Going on at the first answer | A slower relay may know that a clone has spent the seal (`TestOneRelaysRefusalStopsARestartWithNoReboot`) |

The model has the new step. Its four searches with the slate are safe, in 39 million states, and it loses a commit if only liars answer.

**The warning after `vouch` could never end.** A relay that is gone for good is the usual reason to vouch for a sealed disk, and `doctor` and the alert then named it for ever. They now stop once neither the node nor a strand lists it. The node goes on trying to spend there.
The guarantees also ended that risk when any relay had heard from the node. The model needs every one, and they now say so.

**What held.** Six writers paid through eight restarts and reboots of one voter, two of them into the last release and back, with a voter or a relay away in five. All 18,876 acknowledged payments were there once, on each voter.
The tests fail with each of the simulator's four plants. Reading found no way to speak after a seal, to lose an acknowledged entry while following in doubt, or for a stranger to evict or swap a register.

**A bad byte in a relay's file** ended its reading, and so took every register and mark back as a rollback would. It now reads on from the next whole record. The damaged one may have been any register's swap, so those before it are dropped, and their devices wait as for a lost deposit. A last record that is only cut short had no receipt, and drops none. A mark whose own latest record is the damaged one still goes back.
A second reader found that the search for the next record also looked inside the damaged one, whose content is its publisher's to choose. After a torn write, a stranger's record could so put an earlier mark in another device's place (`TestARecordsContentIsNotReadAsAnotherRecord`). The search now passes over as much as the header claims. Damage to that very length can still lead it inside.

**Left as it is.** A run of the last release forgets unspent deposits, and so doesn't warn of them after `vouch`. A start that has spent its seal at only some relays loses it at the next reboot, and then needs the other voters.
