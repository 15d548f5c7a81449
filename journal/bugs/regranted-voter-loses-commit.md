# A voter came back under its old seat, and two of four then committed

A model found this, in the part `core`.

**How it showed.** An admin took a voter's storage away and granted it again 0.17 s later. Long afterwards, two of four voters elected a leader and acknowledged payments, and a payment that three of five had acknowledged was lost. Among three voters, the two that were left could elect nobody.

**Cause.** There were two. The leader proposed the seat's removal while the new grant was in flight. The device applied the grant first, found itself still seated, and announced the same id, which the leader added again. And a group's note of the last removal in its log was never cleared, so the seat passed for a leaver for ever: it seconded every candidate among four, and its votes were dropped among three.

**Fix.** The note ends when the removal is applied. The configuration lists the last 64 seats to have left. A leader adds none of them, and a device that finds its seat there chooses another. That also keeps the claims on a seat sound, which are dropped when it leaves. Before each commit and each won election the group counts again, from the log and without the note, and halts unless it finds a true majority.

Two other ways were dropped. A device could choose a new id whenever the roster has zeroed its own, but it would give up a vote that a pair needs in order to seat the new one. The leader could propose no removal while a grant is unapplied, but an announcement that is delayed across a second removal and grant would still bring the id back.

**Cost.** Up to 512 bytes in a strand's configuration, and a second count of the voters at each commit. Seats are listed from level 3 on, since an older device would wait for ever for a seat that the leader refuses.

**Test.** `TestAVoterThatIsGrantedStorageAgainAtOnceCountsAsAnyOther`, `TestARemovalThatHasBeenAppliedNoLongerMakesALeaver` and `TestHalfOfTheVotersPassForAMajorityOnlyWhileTheLogRemovesAnother`.
