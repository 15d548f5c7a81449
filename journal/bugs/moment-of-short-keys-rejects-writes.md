# A slip in `key-lifetime` rejected the writes that waited offline

A model found this by reading the code of keys and the outbox.

**How it showed.** The life was shortened and put back ten minutes later. Every keyed write that had waited for longer than the short life was rejected.

**Cause.** The shortest life counted from its first instant.

**Fix.** For an hour after a shortening, keys are kept and writes may wait as before.

**Cost.** A shortening begins to save room an hour later.

**Test.** `TestAShorteningThatIsTakenBackRejectsNoWaitingWrite`.
