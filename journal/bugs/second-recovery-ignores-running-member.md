# A second recovery ignored members who had not followed the first

A model found this, in the part `operator`.

**How it showed.** An admin followed a recovery, which died before she had copied it. She recovered in turn, from her own old replica. Five payments were lost, though a member who held them was online.

**Cause.** The survey compared each answer with the history that the device believed in, and took a device on an earlier one for having nothing to offer.

**Fix.** The survey keeps such answers. If nobody in reach holds the device's history, it moves to the latest that somebody does hold, and surveys that like any other, with its voters and their logs. Any device that is still passed over is named, unless the new history is known to hold all that it does. Copying from the earlier history without moving there would have needed a second form of every step, and would have missed old voters that are running.

**Cost.** A `recover` that fails after such a move leaves the device there. It says so, with `unknown_outcome`.

**Test.** `TestARecoveryGoesOnFromAMemberThatNeverFollowedADeadOne` and `TestARecoveryNamesOnlyTheStragglersThatHoldMore`.
