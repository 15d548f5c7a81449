# A disk's id could be renewed only once in a run

A model found this, in the part `record`.

**How it showed.** A voter was restored and rejoined. A clone of its disk then ran for 4 s, and the voter stayed a learner until it was restarted.

**Cause.** So that repeated accusations would count once, only the first of a run changed the id. The leader went on refusing the second id.

**Fix.** An accusation names the stamp that it rests on, and counts if that is of the present id.

**Cost.** An accusation is about 50 bytes longer.

**Test.** `TestAVoterGivesWayToOneCloneAfterAnother`.
