# A device of the fourth release was told that the history was gone, after a leap

A model found this, in the part `disk-fixes`.

**How it showed.** After the leader's reboot, `export --at` on that device gave `history_gone`, and so did its feed at an earlier change of schema.

**Cause.** That program goes back one position for each commit that it undoes, and demands that each record ends where it stands. No answer of under 10^15 commits takes it over a leap.

**Fix.** The voter answers `upgrade_required`, which is true, and which a consumer doesn't take for a reason to start again. Not leaping while any member is older would let one sleeping phone keep [the wrong answers](feed-skips-after-rollback.md) that the leap ends.

**Cost.** That device must be upgraded to go back over a leap.

**Test.** `TestAnOlderDeviceIsToldToUpgradeToGoBackOverALeap`.
