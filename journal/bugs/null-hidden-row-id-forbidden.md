# `NULL` for a hidden row id was forbidden

A model found this, in the part `apps`.

**How it showed.** A member with only `insert:` gave `NULL` for `rowid`, and was told to give `NULL`.

**Cause.** The check went by the list of columns alone.

**Fix.** It passes if every row has the bare word `NULL` there. A parameter or an expression is still refused.

**Cost.** None.

**Test.** `TestNullForAHiddenRowIDChoosesNone`.
