# A write just after `Suspend` was left in doubt

CI found it, as `TestSuspendAndResume` failing under the race detector, and a model traced it. It had no script.

**How it showed.** In 6 runs of 36, a write on a device that had just been suspended got `unknown_outcome`, and not `no_quorum`.

**Cause.** `Suspend` forgets the voters' answers, and then closes the sockets. A probe that left between the two could still be answered, and the next write was then taken to have been sent.

**Fix.** A suspended device sends no probe to anyone. It already sent none to itself.

**Cost.** None.

**Test.** `TestSuspendAndResume`, which then passed 72 runs of 72.
