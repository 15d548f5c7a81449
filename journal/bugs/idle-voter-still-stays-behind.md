# An idle voter stayed behind if it returned while its leader was stopped

A model found this, in the part `voters`.

**How it showed.** It had none of ten commits two minutes after the last fault.

**Cause.** [The first fix](idle-voter-stays-behind.md) followed up only the voters that missed the restarted leader's first probe.

**Fix.** It follows up each that has not said that it has caught up.

**Cost.** A restarted leader sends more probes while a voter is away.

**Test.** `TestAVoterCatchesUpThoughItReturnedWhileItsLeaderWasStopped`.
