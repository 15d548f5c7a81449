# The time offline left out a sleep

A model found this by reading the clients. It was repeated by moving a node's wall clock, and not on a machine that really slept.

**How it showed.** After eight hours' sleep with no call of `Suspend`, `unixepoch()` in a stale read was eight hours behind. Forecasts of queued writes use the same time.

**Cause.** The leader's time is carried forward by the monotonic clock, which stands still while the machine sleeps.

**Fix.** Once the wall clock has gained 2 s on the monotonic one, the estimate is dropped, as `Suspend` drops it. The device goes by its own clock until it hears the leader.

**Cost.** A clock that is set forward passes for a sleep. If it is then wrong, so is the time offline, and a transaction that uses the time may conflict once.

**Test.** `TestTheTimeOfflineCountsASleepThatTheNodeWasNotToldOf`.
