# A newcomer with no copy could never join the chosen history

A model found this, in the part `operator`.

**How it showed.** A phone joined a recovery with `--no-copy`, and the old history was then chosen. Each new link gave `no_quorum`, or left it on the closed history.

**Cause.** A device went back only by a notice, which it saves as it follows a recovery or derives from its replica's councils. This one had neither, and took the link for an old one.

**Fix.** It asks the link's own voters, and goes back if they reject its history by a choice that one of its admins has signed.

**Cost.** On such a device, a link from before a recovery waits for its lost voters for some seconds.

**Test.** `TestANewcomerWithNoCopyJoinsTheChosenHistory`.
