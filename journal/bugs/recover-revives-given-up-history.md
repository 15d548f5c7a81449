# `recover` went on from a history that had been given up

A model found this, in the part `operator`.

**How it showed.** An admin followed a recovery and slept through the choice of the old history. When she recovered later, none of that history's payments was kept, though a member who held them was online.

**Cause.** As in [the second recovery](second-recovery-ignores-running-member.md), and the member's answer said nothing of the choice.

**Fix.** An answer from another history has that history's choices. If one is against the survivor's history, and bears the signature of an admin of that, the survivor saves its copy and goes on from the chosen one. If it knows no signer for an admin, the choice may be a thief's, so it refuses, and names the `--lost` that overrides that.

**Cost.** A member with an earlier program sends no choices, and is only named.

**Test.** `TestARecoveryGoesOnFromTheChosenHistory` and `TestARecoveryLeavesAThiefsChoiceToAPerson`.
