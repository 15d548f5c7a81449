# Folding ended idle transactions and slow watchers

A model found this, in the part `connectors`.

**How it showed.** On a node with over 256 strands, a remote transaction's `Commit` and `WatchOutbox` got `ErrClosed` after about a minute.

**Cause.** Neither holds a snapshot or any work, so the strand seemed unused.

**Fix.** An open remote transaction keeps its strand open, as a local one does. A long wait goes on in the reopened strand.

**Cost.** None.

**Test.** `TestFoldingEndsNoTransactionOrWatcher`.
