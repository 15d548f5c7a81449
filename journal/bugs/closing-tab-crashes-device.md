# Reloading one tab could crash the device for all

A model found this, in the part `browser`.

**How it showed.** A tab with many open calls left during an outage, and the others got "Go program has already exited".

**Cause.** The worker closed the tab's channel, and then dropped and cancelled its calls one by one. A cancellation lets other calls end, and one posted to the closed channel.

**Fix.** It drops them all before it closes or cancels anything.

**Cost.** None.

**Test.** In `web/test/answers.test.ts`, "a tab that leaves as one of its calls ends".
