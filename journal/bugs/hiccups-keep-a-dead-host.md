# One slow report started a dead host's ten minutes again

A model found this, in the part `pools`.

**How it showed.** In a pool of four, five slow reports from another host kept a dead one for 35 minutes.

**Cause.** Two of four in trouble is a pause, and a pause set every troubled host's count to nothing.

**Fix.** The count stands still during a pause. Hosts that fall silent together have next to none, so the last to return from a partition still gets its time.

**Cost.** None.

**Test.** `TestADeadHostFailsThoughAnotherIsSlowNowAndThen`.
