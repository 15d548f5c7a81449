# A database that was piped to an import lacked its latest commits

A model found this, in the part `operator`. It had been left as a sentence in the manual.

**How it showed.** `cat app.db | strandline create app --from -` made a strand without the commits in `app.db-wal`, and said nothing.

**Cause.** A pipe doesn't say where its file's log is, and the file doesn't say whether it has one.

**Fix.** A database whose header says WAL mode is refused unless it comes by its path. That goes for `create`, `restore` and the Go API.

**Cost.** A closed database in WAL mode, which is whole, is refused too. Save it to a file first. An upload over HTTP is still taken as it comes, since that is how the command line sends a file that it has checked.

**Test.** `TestADatabaseInWALModeIsNotTakenFromAPipe` and `TestAPipedDatabaseIsNotImportedWithoutItsLog`.
