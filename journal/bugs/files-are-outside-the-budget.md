# Exports, imports and restores drew on no budget

A model found this, reading [the budget](../memory-budget.md).

**How it showed.** Each could take 256 MiB in SQLite, and any number could run at once.

**Cause.** They open ordinary files, on connections that no meter knew.

**Fix.** Those connections are charged as they grow. One operation's share a claim, since one may be opened inside another.

**Cost.** They may wait two minutes for memory, and then get `overloaded`.

**Test.** `TestAnImportAndAnExportDrawOnTheBudget`.
