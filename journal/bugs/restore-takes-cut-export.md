# `restore` took an export whose end was missing

A model found this, in the part `ops`.

**How it showed.** A file that was cut within its last page was restored, and a long value ended in zeros. `create --from` did the same.

**Cause.** SQLite fills a short last page with zeros, and no check covers a value's bytes.

**Fix.** An import refuses a file that ends inside a page which its header counts. Bytes after the last page are still ignored, as SQLite does.

**Cost.** None.

**Test.** `TestADatabaseThatEndsWithinItsLastPageIsRefused`.
