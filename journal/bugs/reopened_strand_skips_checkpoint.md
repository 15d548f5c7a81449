# A strand that was opened twice trimmed a log that it had never checkpointed

A model found this, in the part `core`.

**How it showed.** The disk dropped out for half a second just after a replay. The strand opened at the next try, and after the next stop its commits were in neither the pages nor the log.

**Cause.** The store keeps a strand's pages from one open to the next, so the second open began at the replayed head. It took that head's index for the checkpoint's, and trimmed the log up to it.

**Fix.** The replica asks the pages what has been saved. A copy whose new pages can't be loaded now also takes the replica out of service, since an entry applied under the old state would have been saved with the wrong mark.

**Cost.** Nothing.

**Test.** `TestASecondOpenSavesWhatTheFirstReplayed` and `TestNewPagesThatCannotBeReadTakeNoEntriesUnderTheOldState` in `replica`.
