# An import took a state that its database never had

A model found it, testing the operator's tools.

**How it showed.** `create --from app.db`, while a program with `journal_mode=MEMORY` was in a large transaction, made a strand with some of its uncommitted rows. And `--from - < app.db` lacked the commits in `app.db-wal`.

**Cause.** A file with no log beside it was sent without a look at SQLite's lock. Standard input was sent as it came.

**Fix.** The file's size and time are taken under a shared lock, so a transaction under way makes the import wait and then fail, and a later one shows as a change. On Linux, a database that is redirected to the command is opened by its path.

**Cost.** Up to 5 s for a database that is locked. Through a pipe, or on another system, standard input still has only the file's own bytes, since nothing says where its log is.

**Test.** `TestAnInputIsNotReadInTheMiddleOfATransactionThatHasNoJournal` and `TestARedirectedDatabaseIsImportedWithItsLog`.
