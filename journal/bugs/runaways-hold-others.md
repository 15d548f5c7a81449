# Two runaway writes held up a third member

A model found it, testing the SQL rules (`rules`).

**How it showed.** While two members each had a write that never ends, a third's write of 100 KB waited 5 s. Runaways that change the schema would have made it two minutes.

**Cause.** A strand runs two trials at a time, and each kept its place to the end.

**Fix.** One place belongs to the oldest trial, so all end. The other goes to whichever has run least: its holder is interrupted, and later starts again, once it has run for 250 ms and twice as long as one that waits. A third place would only have moved the limit to three runaways, and a separate place for short trials would have left a write of one second waiting. Pausing a trial, in place of restarting it, would have kept its 500 MiB.

**Cost.** When three or more members have slow writes at once, some work is done again, at most in one of the two places.

**Test.** `TestALargeWriteOvertakesTwoRunaways`, `TestATrialWaitsForNoRunawaysWholeBudget` and `TestALongTrialEndsAmongEndlessShortOnes`.
