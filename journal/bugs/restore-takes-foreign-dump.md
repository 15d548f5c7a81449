# `restore` took a dump of another strand's export

A model found it by reading.

**How it showed.** The dump replaced the strand's data. The export itself was refused.

**Cause.** The members were read from the input, and only if that was a regular database file.

**Fix.** They are read from the imported copy, whatever it was made from, a pipe included.

**Cost.** None.

**Test.** `TestRestoreRefusesADumpOfAnotherStrand`.
