# A removal that could not finish was answered after 30 s

A model found this, in the part `core`.

**How it showed.** The answer took up to 30.6 s, so a client that waits 30 s never saw that the removal had begun.

**Cause.** It gave up only once the whole time had passed.

**Fix.** It starts no attempt after 24 s.

**Cost.** A removal that needs longer than that must be repeated.

**Test.** `TestARemovalThatCannotFinishIsAnsweredInTime`.
