# Where UDP had stopped working, the first request after each pause failed

A model found this, in the part `network`.

**How it showed.** UDP had worked once in a run and was then blocked. Each connection to a further relay waited 5 s before it tried TCP, which is longer than a request looks for voters.

**Cause.** That UDP worked was remembered until the application reported a change of network, which `strandline node` never does.

**Fix.** TCP is tried at once if a relay answers that way and none has answered by UDP for 20 s, or if this relay last answered by TCP. The first connection after the change still waits its 5 s.

**Cost.** Nothing.

**Test.** `TestTCPIsTriedAtOnceWhereUDPHasStoppedWorking` in `relayconn`.
