# An older voter of five lost its vote at a reboot

A model found this, in the part `mixed`.

**How it showed.** Three of five voters had been upgraded. One of the others rebooted while a voter was away, and never voted again. When two more stopped, three running devices gave `no_quorum`.

**Cause.** Among five, such a voter gives its seat up and asks for a new one. The leader refused every such request from a lower level.

**Fix.** It refuses only a device that has no seat in the group.

That rule is there so that older voters never become a majority, which could elect no leader. A replacement leaves the same devices voting, and for a moment one older device fewer. Safety never rested on it: the new seat has promised nothing, counts only after the old one's removal has committed, and can't be an id that has left, whatever program asks.

**Cost.** None. An older voter that has been emptied or restored now gets a new seat too.

**Test.** `TestAnOlderVoterMayReplaceItsSeat`. `TestNoNewSeatGoesBelowTheStrandsLevel` guards the other side.
