# A choice let a removed device back in until the next `remove`

A model found this while it tried to refute [the proof](../recovery-limits.md#removals-that-a-choice-gives-up) that a choice must give up removals.

**How it showed.** The recovered history removed a phone, and the admin then chose the old one. That reopened with the phone as a member, whose queued write committed before anyone could remove it.

**Cause.** A frozen history takes no removal, and a choice carried none.

**Fix.** `choose` reads both rosters, and refuses while a device that only the loser has removed is undecided. `--remove` puts its id in the choice, under a second signature, and the entry that reopens the history removes it. Such an entry takes a position. The recovered history needs none of that, since it is open: the admin removes there first. A model then found that a repeat of a choice passed over its `--remove` in silence, so `choose` now ends by looking whether they are gone.

| Option | Why not |
|---|---|
| Carry all removals over | They may be a thief's |
| Let a frozen history take removals | The chooser's device is often on the other one, and a thief could remove the chooser |

**Cost.** A choice takes two more calls, and waits a few seconds longer for a recovery that is dead. A script that chooses may get `invalid`. Storage devices were left out, and so was a fork whose rosters the chooser couldn't read, [until later](../checks-name-their-state.md).

**Tests.** `TestAChoiceKeepsOutADeviceThatTheOtherHistoryRemoved`, `TestAChoiceReadmitsADeviceOnlyWhenToldTo` and `TestTheRecoveredHistoryIsChosenOnlyOnceItHasTheOldOnesRemovals`.
