# SIGTERM didn't hand the lead over under load

A model found this, in the part `network`.

**How it showed.** A leader with six busy writers was stopped. In most runs nobody took over within its 0.3 s, and writes stalled for longer than after `kill -9`.

**Cause.** `Close` ended the node's context before it resigned, so the node read no more messages, and never heard that its heir had caught up.

**Fix.** It resigns and waits first.

**Cost.** Nothing.

**Test.** `TestALeaderThatStopsUnderLoadHandsOver` in `node`.
