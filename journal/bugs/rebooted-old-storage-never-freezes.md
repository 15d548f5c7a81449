# Rebooted old voters never froze, if the third had recovered

A model found this, in the part `operator`.

**How it showed.** Two hosts came back from a power cut with a payment that the recovery lacked. Nothing was offered to choose, and adding them again gave the payment up.

**Cause.** A roll call needs every voter, and the one that had recovered refused it as a stranger's. With no quorum, the hosts could rule on nothing.

**Fix.** A roll call names its history. A device that has left that one, and no longer holds its log, answers as a lost disk, as one that has deleted the strand does. Saving its last attendance instead would have set a floor at a log that nobody can supply.

**Cost.** The hosts need this release. They may commit between their roll call and hearing of the recovery, as restarted ones always could.

**Test.** `TestRebootedVotersFreezeThoughTheThirdHasRecovered`.
