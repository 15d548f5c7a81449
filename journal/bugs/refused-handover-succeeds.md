# `hosts pool` after a recovery succeeded though every host refused

A model found it by reading.

**How it showed.** All three old hosts had barred the admin. The command succeeded, and the strand stayed on the admin's device alone.

**Cause.** Their refusals were ignored, since a pool replaces such a host. But only a host that stores a strand moves it.

**Fix.** If one has refused and none votes, the command fails with the refusal. A repeat asks again each host that doesn't vote.

**Cost.** None.

**Test.** `TestHandingARecoveredStrandToAPoolWhoseHostsAllRefuseFails`.
