# An only voter of the last release couldn't hand over to a new one, and nothing said why

A model found this, in the part `mixed`.

**How it showed.** The replacement got storage. Removing the old server then gave `unknown_outcome` at every try, and `doctor` called both healthy.

**Cause.** Of two voters, one is no majority, so the strand stays at the old level, at which only the old program may lead. A leader keeps its seat until another may lead.

**Fix.** That rule is in the released program, which is the leader here, so the refusal stays. The removal's error, `status` and `doctor` on an upgraded device now name the old one, and both ways on: to upgrade it, or to add a second upgraded voter.

**Cost.** A strand of two voters has a warning while only one is upgraded.

**Test.** `TestAnOlderVoterThatCannotHandOverIsNamedForAnUpgrade`.
