# A statement that had once been too large was rejected for ever

A model found this, in the part `core`.

**How it showed.** A write passed its trial at 40 MB, and had grown past the limit by its turn. From then on that text was `too_large` for every member, even on one row.

**Cause.** The leader remembers such a write across its own restart, so as to reject it when it is sent again. It remembered a hash of the program.

**Fix.** It remembers the transaction's id.

**Cost.** Nothing.

**Test.** `TestAStatementThatWasOnceTooLargeCommitsWhenItIsSmall` in `node`.
