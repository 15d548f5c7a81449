# Three conflicts that need not happen

A model found these, by reading and in the part `apps`. None commits anything wrong.

**Root pages through a view.** A large index is built beside other writes and grafted in, which leaves other root pages than the device saw. The leader builds it in the ordinary way if that may be why a statement conflicts, but judged so by the statement's text, and missed a view. It now goes by the tables that the statement reads too. `TestAGraftMakesNoReaderOfTheCatalogConflict` shows it.

**A transaction whose only write failed** still goes to the leader, and conflicts if what it read has changed. This is open. It could end as a reader does, but a failure under `FAIL` keeps some rows, so a mistake in telling the two apart would lose a write. Its commit would also no longer take its key, so a repeat could have another outcome. `TestATransactionWhoseOnlyWriteFailedNeverConflicts` is expected to fail.

**`PRAGMA page_count` before a large write** can conflict with that very write, whose parts the leader stages in the strand's pages before it runs. This is open. The count has truly changed, and the next try usually commits. To leave it unchecked would let a transaction commit on an answer that is out of date. `TestALargeWriteDoesNotConflictWithItsOwnCountOfPages` is expected to fail.

**Cost.** None.
