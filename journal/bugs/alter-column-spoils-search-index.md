# `ALTER COLUMN` left a search index wrong

A model found this, in the part `sql`.

**How it showed.** A column under an FTS5 index with external content went from `TEXT` to `INTEGER`, so `'0042'` became 42. Searches then missed the row, failed, or found another payer's invoice.

**Cause.** The values are converted with the triggers off, and those keep the index.

**Fix.** The change is refused if it alters any value's text while a search index, or a trigger that writes, names the column, a generated column or a view of the table. The error names them, and two ways on.

Rebuilding the index was dropped: it would index rows that the triggers leave out, can't be done without content, and mends no other copy. Running the triggers would have stamped and audited every row as edited.

**Cost.** Going by names refuses some harmless changes. Where there is such an index or trigger, the column is read twice more.

**Test.** `TestAConversionLeavesNoCopyOfItsValuesWrong`.
