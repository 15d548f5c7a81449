# The shell's history changed text, and lost it

A model found this, in the part `connectors`.

**How it showed.** A recalled string had spaces for its line breaks. And after a statement of over 4 KiB, the next shell erased all later history (`shell-loses-history-after-long-line`).

**Cause.** Lines were joined even inside a quote. The line editor's reader stops at a long line, and the file was then overwritten.

**Fix.** Lines stay apart if one ends inside a quote or a comment, and the shell reads the file itself.

**Cost.** Such a statement is recalled line by line.

**Test.** `TestTheHistoryKeepsLongLinesAndChangesNoText`.
