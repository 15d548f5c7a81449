# A link that was made just after a sleep ended early

A model found it, testing the fixes to the operator's tools. [An earlier fix](fast-clock-link-outlives.md) caused it, and no release has it.

**How it showed.** Every clock was right. An only voter woke and made a link before its relays had spoken. After a restart or a handover, the link expired early by the whole sleep.

**Cause.** A relay's last reading was run on by the monotonic clock, which stands still in a sleep. So the relays seemed slow, and outvoted the voter.

**Fix.** A reading counts for nothing once the wall clock has jumped ahead of the monotonic one, until the relay's next answer.

**Cost.** Until then the voter is like one with no relay in reach, also after its clock is set forward. A link that is made then carries that lead, and a voter that has restarted goes by the joiner's clock. I guessed that this lasts seconds. A second model measured 15 to over 62 s, since traffic stands in for pings.

**Still open.** That wait. A ping at the jump should end it, but was not tried. `TestAClockThatIsSetForwardAsksTheRelaysForTheirs` is expected to fail.

**Test.** `TestARelaysClockIsUnknownAfterASleepUntilItSpeaksAgain`.
