# The manual's cure for a dead relay left the strand without a majority

A model found this, in the part `ops`.

**How it showed.** A strand's only relay died. Two of three voters were restarted with `--relay NEW`, as the manual said, and never voted again.

**Cause.** A restart was the only way to give them a hint, and a voter that restarts with its mark out of reach needs all the others.

**Fix.** `relays add` that finds no majority keeps the relay as a hint on that device, so nothing need restart. The rule for restarts stays: each of two voters may have been rolled back past a commit that it shared only with the third.

**Cost.** Voters that have restarted already still need the third, or `recover`.

**Test.** `TestAMajorityMovesToANewRelayWithoutRestarting`.
