# One of two voters never voted again after a restore from before its seat

A model found this, in the part `hosts`.

**How it showed.** Both voters ran and one had every commit, but nothing committed again.

**Cause.** The folder named no seat that was in the group, so it called no roll. A new seat needs a commit by both.

**Fix.** Such a voter adopts the seat that its copy lists for it, with no disk to answer for it. That is the state of a disk known to be old, so the same roll call, claim and floor apply, and `vouch` is refused. If the other disk is known to be old too, the strand stays stopped.

**Cost.** If the other disk has gone back too, and no relay or peer can show that, the strand now goes on from it, as it does when both are restored from later backups. A strand that has two voters for some seconds, while a third changes seats, still isn't shown as degraded.

**Test.** `TestOneOfTwoVotersTakesASeatThatItsDiskNeverKnew`. `TestAnEmptiedVoterTakesNoSeatBesideOneThatWasRolledBack` guards the other side.
