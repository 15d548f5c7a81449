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

- A device that has yet to follow a recovery can't prove the last council, so it only finds no quorum.
- A storage device that was off during the deletion and never returns keeps its copy, as does one of an earlier release that the leader had not heard.
- Whoever may create strands on a host can push its notes out, with 10,000 deletions. Late phones then find no quorum.
- Nothing stops an admin recovering from an earlier backup. That was not tried.
