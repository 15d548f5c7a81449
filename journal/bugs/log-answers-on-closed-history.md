# `log` answered on a history that had been given up

A model found this while it made such a history refuse fresh reads.

**How it showed.** `log` is fresh, but on a closed history it ended without the commits that the chosen one had acknowledged.

**Cause.** Its query took a fresh snapshot without the check that other served reads make.

**Fix.** It makes that check.

**Cost.** A closed history's commits can be seen only in the files that `histories` saves.

**Test.** `TestAHistoryThatWasGivenUpAnswersOnlyStaleReads`.
