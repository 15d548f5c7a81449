# A ninth transaction waited for the copy, though the others had ended

A model found this, in the part `phones`.

**How it showed.** On a replica that was far behind, all but eight of a burst of transactions failed with `catching_up`.

**Cause.** One that found the eight places taken waited only for the replica.

**Fix.** It waits for the replica or a place, whichever comes first.

**Cost.** While eight stay open, a ninth still waits. Some such number must exist: each holds a snapshot and a connection on a voter, whose memory is finite, and losing those would make a transaction that only reads fail.

**Test.** `TestANinthTransactionFromBehindWaitsOnlyForAnotherToEnd`.
