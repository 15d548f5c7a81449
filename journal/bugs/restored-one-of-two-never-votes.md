# One of two voters never voted again after a restore from before its seat

A model found this, in the part `hosts`.

**How it showed.** Both voters ran and one had every commit, but nothing committed again.

**Cause.** The folder named no seat that was in the group, so it called no roll. A new seat needs a commit by both.

**A first fix** was built (f44c6bf4) and undone. The voter adopted the seat that its copy listed, as a disk known to be old. A second model then showed, on the real programs, two cases that had stopped before and now went wrong, both with the relay's marks lost:

- The other voter was restored from an older backup. The strand went on without a confirmed payment.
- The strand had since moved to three hosts. A former voter was restored from its days as one of two, its old partner was emptied, and the other two hosts were off. That pair committed a fork, though only one of the three present voters had lost a disk.

In both, the empty disk's answer to a roll call had confirmed the old one, which then vouched for the empty one in turn.

**A second fix** (5f8f6687) counted such a voter as absent from its partner's roll call, and let it adopt the seat only once the partner voted on a proof of its own. That closed both cases, and was undone too.
A model showed a third on the real programs: the voter had run `recover` without its partner, and gone on with others, before it was restored. It adopted its seat in the old history, where a fresh read missed a commit and a write was acknowledged.

**Why it stays.** Both disks hold the same bytes whether or not the lost one had made or followed a recovery. So a rule that goes on in the harmless case forks in the other.
Only a witness could tell, such as the device's own ticket. But `recover` must work with no relay in reach, so that may be out of date. `vouch` is no help, since the partner's disk is truly sound.
`recover` on the partner is the way out. It loses nothing, and first looks for a later history.

**Test.** `known-issues/hosts/restored-one-of-two-never-votes.py`. `TestAnEmptiedVoterTakesNoSeatBesideOneThatWasRolledBack`, `TestAFormerPairForksNoStrand` and `TestAVoterThatHasForgottenItsSeatRevivesNoHistoryThatItLeft` guard the other side.
