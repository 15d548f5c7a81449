# `recover` gave up on a running voter after a relay's outage

A model found this, in the part `ops`.

**How it showed.** Two of three voters were lost, and the relay had been down for two minutes. A `recover` just after its return ended in 7 s, without a commit that the third voter held.

**Cause.** The relay truthfully said that the voter was absent, and the survey took that for gone. A device rests for up to 19 s between tries of a relay that has long been down.

**Fix.** A voter counts as gone only once its relays have said so for 25 s on end. Having a young relay withhold its word would have missed a voter whose own network has just come back.

The longer wait made `TestLateNewsOfARollbackSparesTheSeatThatARecoveryMade` fail, for a second bug: the check of a restored disk had by then backed off to 10 s, and slept on after the recovery, so the new voter was out for that long. A chore's pause now ends when the history changes.

**Cost.** `recover` takes about 20 s longer for voters that are off, unless `--lost` names them.

**Test.** `TestARecoveryWaitsForAVoterThatIsAboutToReturnToItsRelays`.
