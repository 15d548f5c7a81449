# One message restarted the sequencer without end

Found by a model, in the part `review` and `operator`.

**How it showed.** A write that had committed under the first release was sent again. The outbox jammed, and the sequencer started over 605 times in 30 s. A removed device could do the same at will.

**Cause.** A missing row of positions was decoded. Any error that was no verdict ended the tenure, and the device then sent the write again.

**Fix.** The row may be missing. An error now refuses its one job, unless it is the disk's, or comes after the job's writes are in the head, which can't be taken back. A session changes only once nothing more can fail.

**Cost.** None.

**Tests.** `TestAnOrderedRepeatWithNoRunLeavesOthersAlone`, `TestAnErrorThatIsNotTheDisksRefusesOneJob`, `TestNoTransactionEndsALeadersTenure`.
