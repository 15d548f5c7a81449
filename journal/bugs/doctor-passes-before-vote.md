# `doctor` passed a voter that was still copying

A model found it, testing the operator's tools (`operator`).

**How it showed.** The manual's rolling upgrade waits for `doctor` to exit with 0. It did so during a catch-up, the next voter was stopped, and commits stood still for the rest of the copy.

**Cause.** Catching up and not voting were warnings on every device, and only problems count. Without a strand's name it was worse: a voter that had missed commits counted as idle, and was called healthy.

**Fix.** On a device that is meant to store the strand it is a problem to be behind, not to vote, or to have no room for commits. An idle voter that hears of a later commit in the roll call is examined in full.

**Cost.** `doctor` exits with 1 on a new storage device until it votes, and on one whose disk or quota is full.

**Test.** `TestTheDoctorPassesOnlyAVoterThatCommitsCanCountOn`.
