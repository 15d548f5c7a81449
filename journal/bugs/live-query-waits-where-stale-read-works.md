# A live query never answered on a device whose stale reads worked

A model found this, in the part `phones`.

**How it showed.** A storage device rebooted with no majority, and its relay had lost its marks. A watch sent not even headers.

**Cause.** It waited for a verified copy, where a stale read needs only an intact one.

**Fix.** A live query has no test of its own: it makes the stale read. If its first keeps failing for 15 s, it gives that error. `WaitReady` and `Describe` also accept a copy that a stale read would.

**Cost.** On a restored device that is offline, a new live query fails where it used to wait.

**Test.** `TestALiveQueryOnAnUnverifiedCopyAnswersAsAStaleReadDoes`.
