# `recover` never returned if the member that it was copying went offline

A model found it, testing the core (`core`).

**How it showed.** No answer came in 150 s, though another member held the same. The device didn't vote meanwhile.

**Cause.** A copy keeps trying its donors, and this one had a single donor and no limit.

**Fix.** A copy that has gained nothing for 15 s and is waiting ends. The recovery then takes another replica that is as far, or fails with the reason. It keeps what it has fetched.

**Cost.** None.

**Test.** `TestARecoveryEndsThoughItsDonorFallsSilent`.
