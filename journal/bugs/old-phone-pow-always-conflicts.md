# An old phone's transaction that had read `pow()` conflicted for ever

A model found it, testing the operator's tools (`ops`).

**How it showed.** After the storage was upgraded, a phone of the second release could never commit a transaction that had read `pow(1.05, 10)`.

**Cause.** [Four functions became more exact](inexact-functions.md), and the leader compares digests of rows.

**Fix.** A program that conflicts after calling one of them is run once more with the earlier versions, and validated in full.
A flag in the record would spare that run, but old leaders would have to ignore it. Keeping the old result where it is nearly right would not cover `pow(1.004, 360)`.

**Cost.** A true conflict that involves those functions is run twice. An old phone's transaction may store the old last bits, which are those that it saw.
A new device under an old leader still conflicts, as does a transaction that reads any other result that SQLite 3.55 has changed.

**Test.** `TestATransactionThatSawAnEarlierReleasesPowCommits`.
