# A migration's misspelt `revoke` was taken for a comment

A model found this, in the part `sql`.

**How it showed.** With `-- strandline revoke insert:pay from member`, which lacks a colon, `migrate` succeeded and members kept the right.

**Cause.** Only the exact prefix made a directive.

**Fix.** A file that has yet to be applied or signed is refused if a comment begins with `strand`, or with a word within three slips of `strandline`, and goes on as a directive does. That covers block comments, and one after SQL on its line. Applied files are not judged again. At first any word in `st` counted, which refused `-- Step 2: grant insert:orders by hand`.

**Cost.** A comment that looks so much like a directive must be reworded.

**Test.** `TestAMisspeltDirectiveIsRefused`.
