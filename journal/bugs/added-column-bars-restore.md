# After `ADD COLUMN` on a large table, no earlier export could be restored

A model found this, in the part `backups`.

**How it showed.** A migration added a column to a table of 40 MB, and deleted a payment by mistake. Both kinds of restore gave `too_large`. So did any renaming, even once it had been taken back by hand, since SQLite then quotes the name.

**Cause.** A restore kept a table only if its definition had the same text, and otherwise carried all its rows.

**Fix.** Where that is too much, the restore first drops added columns, takes renamings back and restores the spelling. It tries each statement on its copy of the strand and compares the result as usual, so a wrong guess can't make it wrong. Writing the old definition over the new would be quicker, but rows would keep their extra values, and show them after the next `ADD COLUMN`.

A second model found migrations that the first version missed: an added column in an index of the old name, a table renamed together with a column, and a change of case.

**Cost.** Such a restore compares twice, and reads the table once more on the leader.

**Test.** `TestARestoreTakesBackAMigrationOfALargeTable`. `TestTheWidestTableIsRestored` covers a table of 2,000 columns, whose row id made one too many for a query.
