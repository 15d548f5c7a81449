# One of two voters never voted again after a restore from before its seat

A model found this, in the part `hosts`.

**How it showed.** Both voters ran and one had every commit, but nothing committed again.

**Cause.** The folder named no seat that was in the group, so it called no roll. A new seat needs a commit by both.

**A first fix** was built (f44c6bf4) and undone. The voter adopted the seat that its copy listed, as a disk known to be old. A second model then showed, on the real programs, two cases that had stopped before and now went wrong, both with the relay's marks lost:

- The other voter was restored from an older backup. The strand went on without a confirmed payment.
- The strand had since moved to three hosts. A former voter was restored from its days as one of two, its old partner was emptied, and the other two hosts were off. That pair committed a fork, though only one of the three present voters had lost a disk.

In both, the empty disk's answer to a roll call had confirmed the old one, which then vouched for the empty one in turn.

**Fix.** A voter that has forgotten its seat counts as absent from its partner's roll call. It adopts the seat only once the partner votes on a proof of its own, and no log holds a change of voters. Nothing commits among two without both, so that partner has every commit.

**Cost.** If the partner has rebooted too, it needs `vouch`, as `status` says. Both must run this release. `Attendance` has two more fields, which earlier releases ignore.

**Test.** `TestOneOfTwoVotersThatHasForgottenItsSeatTakesItAgain`. `TestAFormerPairForksNoStrand` and `TestAnEmptiedVoterTakesNoSeatBesideOneThatWasRolledBack` guard the other side. The first of those forks if the absence is left out.
