# An import took triggers and tokenizers that could never work

A model found this, in the part `sql`.

**How it showed.** A database's trigger called an application's function, or its search index had an application's tokenizer. The import succeeded, and every insert then failed.

**Cause.** The file was checked while open read-only, where SQLite compiles no triggers. An error in `WHEN` was blamed on none, since the authorizer isn't told whose it is. And FTS5 loads a tokenizer only to use it.

**Fix.** The writable copy is checked too. A missing function or collation is blamed on the triggers that name it. Each search index is searched once.

**Cost.** The schema is checked twice.

**Test.** `TestImportNamesTriggersAndTokenizersThatCannotWork`.
