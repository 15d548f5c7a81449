# Under overload, a repeat made the payment that its first attempt had declined

A model found it, testing [the fix for skipped steps](skipped-step-commits-in-repeat.md).

**How it showed.** A keyed request declined one payment and made another, while 150 clients overloaded the leader. Most repeats then made the first.

**Cause.** A failure to record the decline was ignored, as the write was expected to meet it too. But the leader admits or refuses each by itself.

**Fix.** The write fails with that error, unsent. If the decline comes last, its `ROLLBACK` or `COMMIT` fails. A doubt about the record becomes `no_quorum`, since its id is not the write's.

**Cost.** Such a request must be admitted twice, so an overload refuses it more often.

**Test.** `TestNothingIsConfirmedWhileADeclineIsUnrecorded`. It has the record fail by other means than overload, which only the script on the real programs brings about.
