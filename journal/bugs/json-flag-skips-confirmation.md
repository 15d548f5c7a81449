# `--json` passed for `--yes`

A model found this, in the part `connectors`.

**How it showed.** At a terminal, `restore --json` undid commits without asking.

**Cause.** The flag was taken as a sign of a script.

**Fix.** Only `--yes`, or input that is no terminal, skips the question. That goes to standard error.

**Cost.** A script that is run at a terminal needs `--yes`.

**Test.** `pipes-and-questions.txtar`.
