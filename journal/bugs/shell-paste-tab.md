# The shell dropped or completed pasted tabs

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `'12<TAB>34'` was committed as `1234`.

**Cause.** The line editor gives every tab to the completer, and has no bracketed paste.

**Fix.** A tab in a quote, in a comment or at the start of a line stands for itself. That was not enough, since `id<TAB>INTEGER` would become one name, so a tab that other keys follow within 20 ms does too. The editor's queue of keys is private, and is read by reflection.

**Cost.** Completion takes 20 ms longer. On Windows only the first rule applies.

**Test.** `TestOnlyATypedTabAfterAWordCompletes` and `shell.txtar`.
