# The feed dropped the rows of a commit of 2 MB

A model found this, in the part `stress`.

**How it showed.** A write of 45,000 rows to a table of 40 columns was `truncated`, and `undo` refused it.

**Cause.** Each change was encoded by itself to be measured, so the names of its table and columns counted again for every row.

**Fix.** Only the values count.

**Cost.** None.

**Test.** `TestTheNamesOfColumnsDoNotCountTowardsADifferencesSize`.
