# Two running copies of one of two voters stopped all commits

A model saw this in a test. Another repeated it on the programs.

**How it showed.** A copy of one of two voters was started beside its original. After 30 s the copy had the seat, and from then on nearly every write got `no_quorum`, until one of them was stopped.

**Cause.** A device sends to the copy of a peer that last spoke to it. The one that had given way kept trying to catch up, and kept its old sessions, so it drew the appends, probes and writes that were meant for the other.

**Fix.** Of two copies, the one with the place at the relay [ends up with the seat](two-voters-outlive-rival.md). So the other, once in doubt, drops all its sessions and says nothing for as long as a relay says that it is displaced. Its peers find it silent and call again, as after a crash, which also works for peers of an earlier release. Having each message name a copy would have changed every queue in the transport.

**Cost.** Meanwhile that copy reaches nobody in any strand, since sessions are the device's. Commits still stop for the first 30 s.

**Test.** `TestTwoVotersGoOnBesideASecondRunningCopyOfOne`.
