# The `sql` template dropped part of a statement

A model found this, in the part `browser`.

**How it showed.** A `DELETE` whose condition ended in `'C:\users'` lost that condition, and deleted more rows.

**Cause.** A tagged template gives `undefined` for a part with a malformed escape, and `join` makes nothing of that.

**Fix.** It throws `invalid`. It does so too for a backslash that JavaScript would drop by itself, as in `'C:\Users'` or `'\d+'`. Using the raw text instead would have changed the meaning of working templates that have `\\`.

**Cost.** A needless backslash must be taken out.

**Test.** In `web/test/answers.test.ts`, "is refused a template that JavaScript would change".
