# A decline could rest on a row id that never came to be

A model found it, asking what the differential test excused.

**How it showed.** A fresh transaction behind another in a chain was given id 2, and rolled back without error. The other then conflicted. A rule such as "only the first gets the prize" would have declined on an id that no order gives.

**Cause.** An id that is given in advance was validated by the commit, and a fresh transaction that doesn't commit was never validated.

**Fix.** One that has been given such an id is validated however it ends, in its chain. `Update` runs it again, and `ROLLBACK` fails with `conflict`.

**Cost.** That rollback waits for its chain's round. A client that drops the error of `ROLLBACK` has still seen the id, which names no row of anyone's.

**Test.** `TestADeclineThatRestsOnAnIDGivenInAdvanceIsValidated` and `TestEveryWayMatchesSerialSQLite`.
