# Five voters wait if two reboot while one is away

A model found this, in the part `core`. **The wait stays.**

**How it showed.** Four of five storage devices ran, and commits were refused until the fifth came back, or until `vouch`. The manual said that a majority of the others would do.

**Cause.** A commit may be on just the two and the absent one. If both disks have gone back, the four hold what they would after two plain reboots.

**No safe fix exists.** [The proof](../restarts.md#a-readers-verdict-on-five-voters) has been checked by two other models. Taking the absent voter's vote away beforehand ended this wait, but stops three sound voters of five elsewhere. The manual now says what is needed.

**Cost.** None.

**Test.** `known-issues/core/five-voters-wait-after-two-reboots.py` shows the wait, and `TestTwoOfFiveThatRebootTogetherMayHoldACommitWithTheAbsentOne` the commit that it saves.
