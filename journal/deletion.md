# Deleting a strand

A community that had ended could only abandon its strand. Its hosts then kept the rows, and a place for it, until an operator evicted it.

The hard part is a phone that wakes afterwards. It needs a word that it can trust, from a group that no longer exists. And some of its writes may have committed without its hearing, which only the ledger knew.

**Decision:** one commit closes the ledger. The voters sign that they have applied it, keep a note with what a late device could still ask, and only then go. [The format](../docs/formats/deletion.md) has the steps.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Remove every member, drop the tables, and let the group go on | It needs no new message, and tells old releases the truth. But the hosts keep a guest for ever, and its rows stay in their logs |
| Each voter erases as it applies the commit, and a phone takes a majority's answers | The first to go may leave the others without the commit. Two of three hosts must outlive every sleeper, and no pool repairs a note |
| The admin signs the note | A removed admin could end the strand for any phone that had not heard of her removal |
| A note with no ledger, and any write that may have left is in doubt | Outside a browser, a device doesn't record which writes have left. Every one would be in doubt |
| Keep the ledger's tables, and run the leader's code on them | Keys hold results, and verdicts hold messages, and both may hold rows. They would have to be rewritten anyway |
| **A majority's signatures, and a list of commits** | Any one holder can prove it. What isn't listed didn't commit, unless the list was cut short, and then the answer is `spent` |

## What changed on the way

- The first statement named only the strand and its history. Anyone can have a host store a false strand under another's id, so two former hosts could have been led to sign for a living one. It now names the last council.
- That let a change of voters, committed just after the deletion, leave two voters signing different things. To stop such changes would have needed a rule inside Raft. A voter signs for the next council too.
- A voter that heard the proof from a quicker one took it, and erased the strand without a note. So one that has applied the commit ignores proofs, and makes its own.
- The code is `removed`, and not a new one, so that programs which handle a removal handle this. The message and `deleted` tell them apart.

These came from reading, and only the first two have a test, of the signatures alone.

## Checked

On real processes, the command took 22 ms. Three seconds later no file of any of the three hosts held a marked row or a member's name, which their logs had held before. A phone that was killed just after sending a queued write was told, from a note, that it had committed.
A phone of a54737ec showed `removed`, and had its write rejected once it was upgraded. A host of that release made the command refuse.

## Left open

- A storage device that was off during the deletion and never returns keeps its copy, as does one of an earlier release that the leader had not heard.
- Whoever may create strands on a host can push its notes out, with 10,000 deletions. Late phones then find no quorum.
- A recovery from an earlier backup is refused if a note answers, and otherwise works. Hosts that return with a note then leave it alone.

## What a second reader broke

- **`guests backup` could spoil the last backup.** A host that had applied the deletion, and not yet erased the strand, replaced its file with that state. A recovery from it succeeded, and the strand at once deleted itself. Such a state now makes no backup.
- **A voter signed for any council in its chain, even from before a recovery.** A removed admin could recover an old backup, give it to two former hosts and delete it. They would then sign that the living history had ended, for any phone that still knew them as its voters. A voter now signs only within its own history. This was shown on the signatures alone.
- A phone that has slept through a recovery is told if the old voters can still show it the way, and otherwise not. To believe the recovery's signature alone would let a removed admin end the strand for it, so it is told only who has recovered the strand, as it would be with no deletion. Once its user opens the address, it is told of the deletion, and its writes are settled. That had been listed as a fault, but only the message of that `join` was wrong.

These held, on the virtual clock, with a sleeping phone that had one write committed unheard and one unsent. One, two or three hosts were stopped at 16 moments of a deletion. It began at 17 moments of a host's removal, 17 of an addition and 4 of a migration of 24 MB. Every host erased the strand, and both verdicts were true. Those runs were not kept as tests.

The tests pass under the race detector. The longest needs 43 s of one core, and compiling them over two minutes, so on crowded cores a run had timed out.

## Former hosts

A host takes a guest's id and voters on trust. So a changed program could bring a false strand to most of a strand's former hosts, make them the voters that they once were, and delete it. A phone that had slept since then believed that its strand had ended. `TestFormerHostsDoNotSpeakForAFalseStrandWithItsID` showed it, with a removed founder. By reading, those hosts would as well have answered the phone's writes, or signed a handover.

| Option | Why not, or why |
|---|---|
| Trace the councils back to the id | That was our first guess. But the founder can make a true chain again, anyone can copy one from a probe's answer, and nothing ties a recovery to the id |
| Have the admin sign too | A phone that doesn't know that admin would never be told, and one that she has since been removed from would believe her |
| Never take a strand back | Pools move strands back and forth |
| **Keep how far the strand had got, and never act as earlier voters** | Chosen. A host already kept a record of each strand that it had left |

Such a host refuses the link, doesn't vote if it is given those voters anyway, and signs no deletion for them. A phone also takes the proof only from one of the voters that it is about.

**The price.** A strand that has gone back in time can't use the hosts that it had left since, until it is recovered. Whoever knows a strand's id and a host's address can keep the strand off that host, by leaving a false one there. It could already do so by keeping one there.

**Left open.** A host that has lost its disk has lost the record. The last voters before a recovery are not barred. They were at first, but an admin may choose their history after they have erased it, and `TestAHostThatOnlyTheLosingHistoryRemovedCanBeAddedAgain` then failed. Such a host has nothing left by which to check that choice. So a phone that has slept through a recovery, which most of its voters followed and later left, can still be misled.

## What a false strand can do

A second reader, a model, followed up the hosts that a strand has yet to move to. That had been thought to need an exact guess at their council, and only to mislead. **It needs no such guess, and the hosts erase the true strand.** On nodes in one process, before the rule below:

1. A stranger founds a strand under the true one's id, and brings it to two hosts.
2. As its leader, it asks them to endorse a next council of itself alone. A handover names the strand and the new council, and not the old one. So only the number must fit, and anyone can ask a voter for the present one.
3. It recovers the false strand and deletes it. The hosts follow, erase it, and keep only the last council, which is of the new history. Without that recovery the first host refused the true strand, for being behind the false one.
4. The true strand moves to those hosts, and commits.
5. The stranger shows each device the handover, and its own signature on a deletion. Both hosts erased the strand. The founder and a phone kept their copies, but took it for deleted, and `recover` was refused.

The last voters before a recovery need no step 3. With them, only a phone that had slept through the recovery was misled.

| Option | Why not |
|---|---|
| Keep every history's number at a deletion too | It stops step 3 as it stands. But by reading, a false leader chooses the chain from which the record is made, and a host that still holds the false strand skips the check of the link |
| Believe only handovers that add or remove one voter | The hosts can be had to sign each step |
| Erase only what the host's own log says is deleted | A host that was off would keep the rows for good, and the stranger would still be taken for the strand's storage |
| Have a handover sign the council before it, with that council's signatures, which nobody can know beforehand | Earlier releases need the present signature, and a device can't tell when to refuse that |
| **Save the council's number before each endorsement, and never again take a seat below it, even as a learner** | The likeliest fix, and not built. It puts a write to disk into every change of voters, and a mistake in it would stop healthy strands. Nor does it help with the last voters before a recovery, or a host that has lost its disk |

These were weighed on paper.

### Tracing the chain after all

Tracing the councils back to the id had been dismissed above, since it isn't complete. But it needs no record and no new message, and it shuts out strangers and ordinary members. **So in a first history, a voter signs a handover or a deletion only for a chain that leads from the id.**

A stranger can still copy the true chain. But a host's signature then counts only for a true council that had the host, and it refuses those that it has outlived. Every release's stored strands, hosted or not, still take a new voter and are deleted.

| What is left | Why | Shown |
|---|---|---|
| A strand that has been recovered | Anyone can copy its history's name, and start a chain there | On nodes, by the five steps above |
| Its founder, or most of any past set of voters | They can sign another chain that leads from the id | By reading |
| Hosts of an earlier release | They don't check | By reading |
| The last voters before a recovery | They have not outlived that council. A stranger must now give them a made-up state with the true chain | On nodes before this rule, and since by reading |

Those are the first [known issues](../docs/known-issues.md).
