# `recover` passed over a damaged member that held the most commits

A model found this by reading.

**How it showed.** A member without storage had the last commits and a rotten page that nobody else held. `recover` went on without it, and only listed it among the silent.

**Cause.** The survey gave such members half a minute, and then treated one that had said that it was mending like one that was off.

**Fix.** A member that has answered `overloaded` stops the recovery, as a silent voter does, until it has mended or the admin says `--lost`.

**Cost.** Any member can make `recover` ask for one more `--lost`.

**Test.** `TestARecoveryDoesNotPassOverADamagedMember`.
