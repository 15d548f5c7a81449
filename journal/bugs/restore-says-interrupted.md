# A restore that ran out of time gave an internal error

`TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes` found it under the race detector, on a loaded machine.

**How it showed.** `Restore` gave "sqlite3: interrupted" when its deadline came while it compared the backup with the strand.

**Cause.** Only the import's step turned SQLite's interruption into the context's error.

**Fix.** The one function that opens plain files does, so exports do too.

**Cost.** None.

**Test.** `TestWorkOnAFileThatIsInterruptedGivesItsContextsError`.

## While the file was being opened

The same test showed it again on a loaded machine. The context's error was given for the work, but not for the statements that set the connection up. It now is for both: `TestAFileThatIsInterruptedAsItOpensGivesItsContextsError`.
