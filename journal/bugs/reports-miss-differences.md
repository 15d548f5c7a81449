# `histories` and abandoned copies left differences out of their reports

A model found this by reading.

**How it showed.** A report had no line for a trigger or a table that only one side defined, or for text that differed after a NUL. A table of over 1,000 columns failed it. One damaged page hid all its table's lost rows, while `status` said that each was listed.

**Cause.** Only rows were compared, through `quote` and one call of `concat_ws`, in one scan that any damage ended.

**Fix.** Definitions come first, such text is spelt as a blob, and the values are joined in parts. A damaged table is read from both ends, and the report and `status` say so.

**Cost.** Rows between two damaged pages of one table are not listed. They stay in the copy.

**Test.** The tests in `internal/sql/restore/compare_test.go`.
