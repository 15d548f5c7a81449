# A repeated `choose` succeeded while the recovery was still open

A model found this, in the part `recovery-fixes`.

**How it showed.** The recovery's hosts were off, and its founder went back. The repeat succeeded, the hosts returned, and a voucher was spent twice.

**Cause.** The old side knew only the first voter, the founder, and took her return for the loss of a majority.

**Fix.** A device that goes back remembers the number of the last voters that it knew, and says if the asker's are older.

**Cost.** A founder that is restored from before its recovery can't say so.

**Test.** `TestAFounderThatGoesBackDoesNotSpeakForItsHosts`.
