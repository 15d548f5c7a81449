# An only voter that was killed as it took its seat again lost it

A model found this, in the part `ops`.

**How it showed.** An only voter's relay came up with no mark. The voter vouched for itself, was killed within 0.1 s, and then needed `recover`.

**Cause.** The doubt gave the disk a new id, which the counter's next turn was to save. The seat was saved under that id first, so after the crash it named one that the disk had never had.

**Fix.** A membership is saved in one batch with whatever is unsaved of the id. That goes under a key of its own, so it needs no lock against the counter, and a start takes it if its endings include the counter's salt.

**Cost.** One more record.

**Test.** `TestAnOnlyVoterThatCrashesAsItTakesItsSeatAgainKeepsIt`.
