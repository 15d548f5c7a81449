# A recovery undid another that had ended while it waited

A model found it, testing the fixes to recovery. The wait for absent members had stretched an old gap of seconds to 26.

**How it showed.** One member was off. Two admins began `recover` some seconds apart. The first ended, and acknowledged 40 commits. The second then succeeded from the old position, and all 40 were abandoned.
Likewise a commit was lost that a member had gained during the wait (`recover-uses-old-answer-of-member`).

**Cause.** A device that had answered the survey was not asked again.

**Fix.** All that have answered are asked again once the waiting is over. Two recoveries that end within a round trip of each other can still both succeed.

**Cost.** A round trip for each survey, or 3 s if a device has fallen silent.

**Test.** `TestARecoveryStopsIfAnotherEndsWhileItWaitsForAMember`. The second case has only its script, which passes.
