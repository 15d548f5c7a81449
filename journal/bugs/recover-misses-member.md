# `recover` passed over a running member, and lost its commits

A model found it, testing the core (`core`), once in 15 runs with most relays silent.

**How it showed.** The storage was lost during an outage of the only relay. The admin recovered as soon as that was back, and went on without a running member's commit in 9 runs of 12. With the fix, none of 10 did.

**Cause.** A device that doesn't vote got one call of 3 s. One that has lost its relays rests for up to 19 s between tries.

**Fix.** It is asked until it answers or 22 s have passed, whatever its relays say. `--lost` spares the wait.

**Cost.** `recover` takes 22 s longer while any member's device is off and not named as lost. A later survey in the same recovery takes 6 s, not 3.

**Test.** `TestARecoveryWaitsForAMemberThatIsBrieflyOutOfReach`.
