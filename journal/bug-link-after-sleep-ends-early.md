# A link that was made just after a sleep ended early

A model found it, testing the fixes to the operator's tools. [An earlier fix](bug-fast-clock-link-outlives.md) caused it, and no release has it.

**How it showed.** Every clock was right. An only voter woke and made a link before its relays had spoken. After a restart or a handover, the link expired early by the whole sleep.

**Cause.** A relay's last reading was run on by the monotonic clock, which stands still in a sleep. So the relays seemed slow, and outvoted the voter.

**Fix.** A reading counts for nothing once the wall clock has jumped ahead of the monotonic one, until the relay's next answer.

**Cost.** For those seconds the voter is like one with no relay in reach. That includes the seconds after its clock is set forward, so a link that is made then can still carry that lead.

**Test.** `TestARelaysClockIsUnknownAfterASleepUntilItSpeaksAgain`.
