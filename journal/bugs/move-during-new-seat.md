# Moving one voter while another took a new seat stopped the strand for good

A model found this, with a random sweep of moves and crashes.

**How it showed.** One of three voters was moved, and asked for a new seat. A second was moved before that seat had a vote. All three ran, and nothing committed again.

**Cause.** The second copy called the roll, and found two disks sounder than its own, so it waited for them to give it a new seat. But one of the two was only a learner, whose old seat still counted.

**Fix.** A voter whose seat has no vote says so in the roll call, as one below its floor does, and isn't counted as sounder.

**Cost.** None.

**Test.** `TestAVoterCanBeMovedWhileAnotherTakesANewSeat`.

## A learner's outdated claim

The same sweep found a second way. The learner had honoured the second copy's claim. That copy's relays then lost its mark, so it renewed the claim under a new disk id, in a roll call that leaves learners out. From then on the learner told it that it had been ousted, each time that it led, and so was never promoted.

Claims are now [numbered](learner-ignores-claim.md), and the leader's own messages bring the learner the later one. `TestALearnersOutdatedClaimStopsNoLeader` shows it.
