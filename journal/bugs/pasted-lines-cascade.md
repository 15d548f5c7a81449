# Lines that were pasted into the shell cascaded, though they began by switching foreign keys off

A model found this, in the part `clients`.

**How it showed.** A pasted script began with `PRAGMA foreign_keys = OFF;`. The shell refused that line, ran the next, and a `DELETE` or `REPLACE` then took the children's rows too.

**Cause.** The shell kept no settings between transactions, and a refusal doesn't stop what the terminal has already been given.

**Fix.** It keeps them in a `sqltext.Session`, as a libSQL stream does, and starts each transaction that may write with them. It cost nothing.

**Test.** `TestPastedLinesRunUnderTheSettingThatHeadsThem`.
