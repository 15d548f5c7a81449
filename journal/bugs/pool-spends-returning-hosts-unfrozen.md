# A pool moved returning hosts to a recovery, one by one

A model found this, in the part `backups`.

**How it showed.** Two pooled hosts came back 40 s apart, with a payment that the recovery lacked. The pool's repair took each as it came, so nothing froze, and no admin saw the payment.

**Cause.** A host followed an admin's recovery at anybody's `Enlist`, though only `hosts add` is a person's word about that host.

**Fix.** An old voter whose log holds more than the recovery adopted refuses to follow for a pool.

**Cost.** If the rest of the old majority never returns, the pool can't use that host for the strand until its operator runs `join`.

**Test.** `TestAPoolDoesNotMoveOldHostsThatHoldMoreThanARecovery`.

The script that showed it drains hosts in its set-up, which a pool of that size now refuses. The test fills them instead.
