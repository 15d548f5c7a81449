# A first transaction that wrote nothing was confirmed on the device's wrong clock

A model found it, testing the core (`core`).

**How it showed.** On a device whose clock was two hours slow, the first transaction after a start found an expired ticket valid, and its `COMMIT` succeeded. That took `BEGIN` under `/remote/`, or an optimistic transaction.

**Cause.** A device that has yet to hear from a leader uses its own clock. The leader checks the time of every transaction that reaches it, but these two kinds never do.

**Fix.** An optimistic transaction checks its time when its read index has come, since that brings the leader's. A read-only one on a voter first asks for a read index,
unless the device's clock and its estimate of the leader's agree. That also covers an estimate that stood still while the machine slept.

Always asking first was simpler, but would have cost every such transaction a round trip.

**Cost.** That round trip after a start, and each time on a device whose clock is over 30 s off. An optimistic transaction that used the time and stays open for ten minutes now conflicts even if it wrote nothing, as the manual said.

**Test.** `TestATransactionThatWritesNothingIsNotConfirmedOnAWrongClock`.
