# A device kept a relay that was added and removed at once

A model found it while it reviewed [how a change of relays is made known](relay-change-missed.md).

**How it showed.** An admin added a relay and removed it a second later, while a phone with no copy was paused. The phone went on listing that relay until it next renewed its outline.

**Cause.** Both of the leader's calls arrived together. The second named the list that the phone still had, so it sent a receipt. Only then did it finish checking the first, and save that.

**Fix.** A device sends no receipt while it is checking a list. The leader calls again.

**Cost.** One more call in that case.

**Test.** `TestAChangeOfRelaysThatIsUndoneAtOnceLeavesTheTrueList`.
