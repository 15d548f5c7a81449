# An emptied only voter could not be rid of a strand that nobody held

A model found this, in the part `restore-fixes`.

**How it showed.** It took the strand back from its ticket. With the members' copies gone too, it could neither recover, leave nor forget it, so the name stayed taken.

**Cause.** [That ticket](emptied-only-voter-finds-no-strand.md) was new, and `forget` demanded leaving first.

**Fix.** `forget` gives up a strand that an only voter knows from its ticket alone.

**Cost.** `forget` can now be run while a member that is away still has a copy.

**Test.** `TestAnEmptiedOnlyVoterMayGiveUpAStrandThatNobodyHolds`.
