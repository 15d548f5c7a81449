# Lists of members and settings ignored `read=remote`

A model found this, in the part `phones`.

**How it showed.** A phone that was far behind got `catching_up`, with the advice to read remotely.

**Cause.** The roster was asked of a voter only by a device with no copy.

**Fix.** Lists and queries share one test of where a read runs.

**Cost.** None.

**Test.** `TestRemoteListsNeedNoCurrentCopy`.
