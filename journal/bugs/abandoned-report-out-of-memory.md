# No list of abandoned rows in a strand with large rows

A model found this, in the part `ops`.

**How it showed.** With four rows of 12 MB in any table, a device that held more than a recovery kept wrote no `abandoned-….sql`.

**Cause.** The comparison sorted the quoted text of every row, and the sorter holds many rows at once.

**Fix.** It sorts digests, and reads the table again for the rows that differ.

**Cost.** A second pass over tables that differ. Rows are listed in the table's order, where they were sorted by their text.

**Test.** `TestRowsOnlyInCopesWithLargeRows`.
