# A check names the state that it was made on

Three open bugs had one shape. A device looked at some state, decided, and the decision took effect on another state, or on none.
The first two were found by models that read the code, and the third by a test that failed one run in four under the race detector.

## A choice and the other history's removals

`choose` gives up the losing history's removals with its other commits, so it [stops for a word on them](bugs/choice-readmits-removed-device.md). It had two holes.

**It went on when it couldn't read the loser's roster.** With the recovering laptop switched off, a stolen phone that the recovery had removed committed again, with no word said. Now a roster that can't be read shows nothing, and `choose` stops.
If only the winner's can't be read, it stops when the loser has ever removed anyone. Comparing positions could narrow that to removals since the fork, but only for a recovery whose parent is the winner, so it wasn't built.

**It passed over storage devices,** because a voter can't be removed in one commit: its removal could wait on its own vote.

| Option | Outcome |
|---|---|
| Mark the voter removed with the choice, and drop its seat afterwards | Not built. One of two voters would learn that it is removed, stop, and take the majority with it |
| Let a frozen history take removals before the choice | Rejected earlier: a thief could remove the chooser |
| Have the chooser finish the removal, as `remove` does | Not built. The chooser is often on the other history, and may be gone a second later |
| **The choice takes its storage and lists it as leaving. The history refuses writes until any other voter has finished the removal** | Built |

While someone is leaving, the history takes only what a frozen one takes, and removals, since a dead voter may be what the change of seats waits for. The leaver can send none of those, and can't recover.
The list lives in the `Closure`, so an outline and a recovery carry it with no new field.

A wrong first guess: taking storage from each target in turn. That can call in the founder's device as a stand-in between two targets, or relieve it and leave none. Storage is now taken from all of them at once.

`--readmit` stays a switch, and names nobody. `--remove` beside it already says who stays out, and a list of names would have broken scripts for no gain.

**Cost.** A recovery usually removes the old storage, and a pool does so by itself. So going back to the old history now usually needs `--readmit`: some ten of the project's tests did. So does choosing against a recovery that is dead.

## Two removals at once

Before a device takes anyone's storage, it [checks that one which stays has all the kept history](bugs/removal-takes-unfetched-history.md). Two removals each passed, and together left no holder.
The op now carries a digest of the storage devices that were checked, and of which of them leave. The leader refuses it if they have changed, and the device checks again, up to five times. An earlier release names none, and gets `upgrade_required`, but only in a strand that keeps a history.

Naming only the holder that was found would conflict less often. It needs a second form for leavers that don't answer, and changes of storage are rare, so the digest won.

**Cost.** 19 bytes in such an op, and a second check when two race.

## An outline and an admission

A device with no copy compared its admission with whatever outline it had. For an instant after a move, those were of different histories. It then took itself for readmitted, and [a revived write committed late](bugs/readmitted-device-keeps-a-given-up-admission.md).
Swapping two statements closes that instant, but not the kind. An outline now carries its history, on disk too, and `JoinedAgain` uses only one of the membership's own. An outline that an earlier release saved counts as the first history's, and so is fetched again after a recovery.

**Cost.** One number in the membership.

## What a second reader broke

A model that wrote none of this crossed it with dead voters, stand-ins, pools and moves. Each test below failed before its fix, but for the two of stand-ins and hosts, whose gaps were found by reading.

| Gap | Fix | Test |
|---|---|---|
| **A strand could write no more.** The choice removed both live voters, and the third was dead. Nobody could be granted storage, the dead one was the last, and `recover` saw a working majority | Grants commit while someone is leaving, and so does fetching a copy. A leaver can send no op at all | `TestAChoiceThatLeavesOnlyDeadStorageIsMendedByGrantingMore` |
| A leaver's recovery key worked until its seat had gone, so it could freeze the history again and choose its own | The choice cancels its keys and links | `TestALeaversRecoveryKeyEndsWithTheChoice` |
| A member whose device was named first was never removed, since it then had no device left | It is listed until it has gone itself | `TestAChoiceRemovesAMemberWhoseDeviceItAlsoNames` |
| A choice took storage from the last holders of kept history | The voter that proposes it makes the check | `TestAChoiceKeepsTheLastHoldersOfAStretchOfHistory` |
| The check counted on a stand-in that the same removal relieves | It foresees that. The leader compares the digest with what the op has done, so a wrong forecast gives a conflict and no loss | `TestAStandInThatARemovalRelievesIsNotCountedOnForTheHistory` |
| A pool's dismissal and the handing to hosts made no check | They do. Below level 4 an earlier host's still pass, or it couldn't replace a dead one | `TestHostsTakeStorageOnlyAsItWasChecked` |
| An outline that was asked for before a move, and given after it, was saved as the former history's | It is asked for again | `TestAnOutlineIsSavedAsThatOfTheHistoryWhichGaveIt` |

The hosts' gap was narrow. Both ops leave three other voters, so it took about seven voters, or archives that had lacked room.

**Costs.** With a history kept, dismissing a dead host or relieving a sleeping founder takes 3 s more. And a thief could now hold up his own removal by withholding history, so a frozen strand takes `--keep off`.

**What held:** a leaver that leads, with it or another voter killed at four moments, and a recovery while devices are leaving. A second freeze meanwhile, and earlier releases, were only read.

**A pool's own strand** dropped a spare voter within any host's report, with no check. That mattered only if a keeper had it keep a history.
Checking each report would hold it up for 3 s beside a dead host, and refusing one would make its sender look dead. Forbidding a pool a history would leave those that have one.
So with a history a report only adds voters. Each storing host then looks for a spare one, and sends the `Dismiss` that guests use, with its check. A spare voter stays until that passes. Only this was built.

**Left as it is.** The digest is part of the op, so a repeat under a key is refused as another transaction once storage has changed. No interface sends such an op under a key.
