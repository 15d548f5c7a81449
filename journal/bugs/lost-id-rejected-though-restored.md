# A lost write was called rejected beside its restored rows

A model found this, in the part `members`.

**How it showed.** After a recovery and a restore, a phone came back from an older backup and asked after two ids, the newer first. The older was `rejected`.

**Cause.** The first question had the leader note the gap before it as passed over, and that verdict was recalled without a look at the restore.

**Fix.** A write that was passed over is compared with the restored files too. A second model showed that the gap may come before the restore, so a restore also notes the file's end of each run that has one.

**Cost.** None.

**Test.** `TestALostWriteThatALaterOnePassedOverIsNotCalledRejectedBesideItsRows`.
