# One of two voters never voted again after a restore from before its seat

A model found this, in the part `hosts`.

**How it showed.** Both voters ran and one had every commit, but nothing committed again.

**Cause.** The folder named no seat that was in the group, so it called no roll. A new seat needs a commit by both.

**Fix.** None yet. One was built (f44c6bf4) and undone. The voter adopted the seat that its copy listed, as a disk known to be old. A second model then showed, on the real programs, two cases that had stopped before and now went wrong, both with the relay's marks lost:

- The other voter was restored from an older backup. The strand went on without a confirmed payment.
- The strand had since moved to three hosts. A former voter was restored from its days as one of two, its old partner was emptied, and the other two hosts were off. That pair committed a fork, though only one of the three present voters had lost a disk.

A stop is the lesser harm. Left to try: adopt the seat only if the other voter's folder shows no sign of a restore, or after its `vouch`.

**Test.** `known-issues/hosts/restored-one-of-two-never-votes.py`. `TestAnEmptiedVoterTakesNoSeatBesideOneThatWasRolledBack` guards the other side.
