# `sql` waited without end for a paused node

A model found this, in the part `clients`.

**How it showed.** It had printed nothing after 170 s, and so no key with which to settle its write.

**Cause.** A paused node's port still takes requests, and the first attempt had no deadline.

**Fix.** While it waits, `sql` pings the node, and takes 15 s of silence for a lost answer. So does the shell. A deadline would not do, since a migration may take minutes.

**Cost.** One small request every 5 s of a long wait.

**Test.** `TestAWriteToASilentNodeIsSettled`.
