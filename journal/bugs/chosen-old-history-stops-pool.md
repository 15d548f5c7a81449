# Hosts of a history that was given up could not be given the strand again

A model found this, in the part `backups`.

**How it showed.** A pool added its two spare hosts after a recovery, and the admin then chose the old history. A host that died later was never replaced.

**Cause.** Those two had never been in the old history, so they had no way back to it. Asked to join, each found itself a member of its own, and reported success.

**Fix.** A host whose guest has been given up, and that is invited to another history of it, saves its copy to a file and joins afresh.

**Cost.** Such a host keeps the given-up guest until it is invited or its operator evicts that. The saved file stays.

**Test.** `TestAHostOfAHistoryThatWasGivenUpCanJoinTheChosenOne`.
