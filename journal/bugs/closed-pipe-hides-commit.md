# A closed pipe hid a commit

A model found this, in the part `connectors`.

**How it showed.** `sql … | head -1` committed, and exited with 141 in silence.

**Cause.** SIGPIPE ended the program before it could say so.

**Fix.** The signal is ignored for a write, and for any command that reports in a sentence. A query still ends quietly.

**Cost.** None.

**Test.** `pipes-and-questions.txtar`.
