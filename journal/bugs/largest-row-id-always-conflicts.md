# Beside the largest row id, every interactive insert conflicted

A model found this, in the part `apps`.

**How it showed.** No transaction that was shown its new row's id could commit.

**Cause.** SQLite then draws ids from its own generator, which the transaction's seed didn't reach.

**Fix.** The generator is seeded at every draw: from the transaction if a statement draws, and otherwise as before. Seeding it once for each statement would not do, since the journal draws too, as often as the cache spills.

**Cost.** A seeding and a look at the caller for each journal header, so about one for each write. It was not measured.

**Test.** `TestRowIDsThatAreDrawnAtRandomAreTheSameOnReplay`.
