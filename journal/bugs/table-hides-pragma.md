# A table could answer in place of a pragma's function

A model met it as a lead, testing the operator's tools (`operator`).

**How it showed.** `restore` failed for a file with a table named `pragma_user_version`.

**Cause.** A table or view hides the function of the same name, and the engine reads about ten of those. By reading, a view named `pragma_foreign_key_check` would have made a restore pass any broken key.

**Fix.** Nothing can take such a name, by creation, renaming or import. Rewriting each query as a `PRAGMA` statement would not have reached the ones that join a function, nor those yet to be written.

**Cost.** A strand that has such a table keeps it, but must rename it before its export can be imported.

**Test.** `TestNothingTakesTheNameOfAPragmasFunction`.
