# Large results piled up until nobody could join

A model found this, in the part `core`.

**How it showed.** Fourteen transactions each read back 50 MB of text that compresses well. The strand grew to 694 MiB, and a join then ended the leader's tenure again and again.

**Cause.** A write stored up to 64 rows of results, and each program deleted one. A join deleted all the old ones in a single batch, which was too large to encode.

**Fix.** A write first deletes as much as it adds, if the results would pass their 128 MiB. All other deletion goes through the bounded sweep of [the staged chunks](staged_rows_stop_all_writes.md). A join's batch deletes at most 256 MiB, and the sweep finishes any pile that an earlier release has left.

**Cost.** Nothing.

**Test.** `TestLargeResultsThatCompressWellKeepToTheirLimit` in `node`.
