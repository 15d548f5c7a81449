# A join that had failed later used its link

A model found this, in the part `network`, and in `browser`.

**How it showed.** A phone was killed during a join, and a second join gave `no_quorum`. When the storage came back, the phone joined by the second link. A browser did the same with one link, after a change of tab.

**Cause.** An unfinished join resumes with the link that is saved. A failed try left its link there, or put the same one back.

**Fix.** `join.Fail` decides for both kinds of device. After a final error the earlier link is put back. If it is the same link, the error is `unknown_outcome`, unless the strand has refused the link, and then the join is given up.

A model then had two such joins overlap, in the part `browser-fixes`, and one put back the other's link. Joins of one strand now take turns (`TestJoinsThatOverlapAndFailUseNeitherLink`).

**Cost.** A join waits for an earlier one of the same strand.

**Test.** `TestAJoinThatHasFailedNeverUsesItsLink`, and in `web/test/answers.test.ts`, "a join that the next visit will finish".
