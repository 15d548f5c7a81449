# `sql --queue --expires` counted from a wrong clock

A model found it by reading, testing the core (`core`).

**How it showed.** With the command's clock two hours behind the strand's, a write with `--expires 1h` was rejected at once. A fast clock let one commit late.

**Cause.** The command added the lifetime to its own clock, and the leader judged by the strand's.

**Fix.** It first reads the strand's time. With no majority in reach it still has only its own clock: the node's memory of the leader's stands still while the machine sleeps, and would spoil a clock that is right.

**Cost.** One fresh read, or 3 s when offline.

**Test.** `expires.txtar`.

**Offline, no fix was found.** The node could keep its clock's last offset from the strand's, or measure it when it sends the write. The first is wrong if the clock has been set since, and the second if it is set before the write leaves, as a clock often is when the network returns.
Either can spoil an expiry that is right today.
