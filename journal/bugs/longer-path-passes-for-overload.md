# A longer path passed for an overload

A model found it while it built [the commit client](../commit-client.md), and it stood in the manual as a limit.

The plateau described here has since been [replaced](../slow-or-full.md), which also closed what was left open.

**How it showed.** A device that paid 50 times a second had its round trip grow by 0.7 s, as on a change of network. It refused nearly every payment for up to 20 s.

**Cause.** The window can't tell a longer path from a queue by one wait. It found out only by two pauses of all congested devices, 5 s apart.

**Fix.** A wait of over half a second that came in one step, and then stays within a sixteenth for three round trips while the device cuts its load to a quarter, becomes the base. The window then reopens at twice what it carried at the step. Four to eight seconds after the step, over 95% commit.

**What failed.**

- Flatness alone is the first design of all, which took a slowly draining queue for a path. So the plateau must begin in the first two congested periods.
- Allowing only the first missed a step whose first period saw the delay in one direction.
- With a fall to half and no least load, one of forty phones in a real overload took its queue for the path, having gone from two in flight to one. With a quarter and a least of six, none did in 256 floods.

**Still open.** A path that lengthens by degrees, or whose delay varies, looks just like a queue that builds, and takes up to 20 s. So does one of a device with under six in flight.

A second attempt let a plateau begin at any time, measured against the load at which the congestion began. It accepted the test's path after 7.6 s, too late for the test, and in one of 40 floods a phone took a real queue of 600 ms for its path. It was not kept.
The test wants payments to commit from 4 s on. But the first verdict that shows the wait to have stopped growing comes at 4.2 to 5.6 s, and until then the device sees just what it would behind a queue that others fill at five fourths of its rate. So a fix needs word from the bottleneck itself, such as a relay's report of its queue.

**Cost.** A queue that other traffic fills at once and holds steady is accepted after 4 s, where it was after 20.

**Tests.** `TestABusyDeviceDoesNotTakeALongerPathForAnOverload`.
