# Stale reads went back on a device that was killed as it joined again

A model found this, in the part `ledger`.

**How it showed.** A phone paid, read its payment, was removed and returned. It was killed before its new copy, and then took that from a voter with a full disk. Its position fell, and its payment was missing.

**Cause.** The only floor for a first copy was the redemption's index, which was saved only at a clean stop.

**Fix.** It is saved together with the admission. The position of joining was already on disk, but a copy is asked for by index.

**Cost.** None.

**Test.** `TestAFirstCopyFromALaggingVoterTakesNoReaderBack`.
