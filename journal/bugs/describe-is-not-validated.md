# What `describe` told a transaction was not validated

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A rebuild that took its columns from `describe` erased one that another member had just added.

**Cause.** A description added nothing to the record.

**Fix.** A transaction that may write reads `PRAGMA schema_version` before its first description. A step that only compiles would be exact, but earlier leaders couldn't run it.

**Cost.** Such a transaction conflicts with any change of schema, and its statements' numbers are one higher. On a voter it takes a round trip more. The `libsql` package describes every statement that it prepares.

**Test.** `TestADescriptionIsValidated`.
