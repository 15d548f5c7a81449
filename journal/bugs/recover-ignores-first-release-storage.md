# `recover` took a running voter of the first release for gone

A model found this, in the part `operator`.

**How it showed.** After its relay and an admin's device were upgraded, `recover` succeeded with no `--lost`, and lacked a payment. The old server went on committing.

**Cause.** The first release can't connect to a later relay, and the survey believed the relay's word that the voter was gone.

**Fix.** While a strand has no level, no relay's word will do. Each silent voter needs `--lost`.

**Cost.** A true recovery of such a strand needs those flags too.

**Test.** `TestAStrandWithNoLevelIsNotRecoveredOnItsRelaysWord`.
