# A write said `undone` though a restore had put its rows back

A model found this, in the part `restore-fixes`.

**How it showed.** A restore brought a lost payment back and was taken back. The payment was sent again, and the admin then went back to just after the first restore.

**Cause.** A commit in a restore's range was surely undone, whatever else that restore revived.

**Fix.** It is `maybe_undone` if that revives another history's file which was out of force when it ran.

**Cost.** None.

**Test.** `TestAWriteIsInDoubtIfItsUndoingBringsBackAFileThatHeldIt`.
