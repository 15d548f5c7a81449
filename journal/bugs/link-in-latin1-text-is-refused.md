# `join -` refused a mail that wasn't UTF-8

A model found this, in the part `connectors`.

**How it showed.** The same bytes worked as an argument.

**Cause.** It used the check that is meant for SQL.

**Fix.** Input that only carries a link or a key is not checked.

**Cost.** None.

**Test.** `TestALinkIsReadFromAMailInAnyEncoding`.
