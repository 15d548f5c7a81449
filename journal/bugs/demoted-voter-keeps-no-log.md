# A demoted voter that still voted kept no log

A model found it by reading, testing the core (`core`).

**How it showed.** A voter that had missed three small commits had to copy pages, and copies from such a donor could go on for minutes.

**Cause.** A device kept its log, and heeded its copiers' pins, only if the roster gave it storage. But it votes, and may lead, until the others can do without it.

**Fix.** It also keeps the log while it is among the voters.

**Cost.** None.

**Test.** `TestADemotedVoterKeepsItsLogForAsLongAsItVotes`.
