# A device that came back as a new member paid again under a restored key

A model found this, in the part `operate`.

**How it showed.** A recovery lacked a late joiner, and the newer export with its payment was restored. It joined by a new link, repeated the payment under its key, and paid twice.

**Cause.** Keys belong to a member. The restore took them over for the old member, and the device was now another.

**Fix.** The restore tells the leader whose each such device was, by the file's own list. A key that is free for the device's member is then looked up under the former one, and holds if it is `maybe_undone`. The device's own word for its former member was passed over, since it would let anyone probe that member's keys.

At first only devices whose member was lost were named. A tester showed that a known member's late phone comes back as a new member too, and that reads with queued writes needed the same lookup.

**Cost.** One more query for each keyed write, in a strand that has been restored. A device with a new identity and a new link is a stranger, so its keys are its own.

**Test.** `TestARestoredKeyHoldsForADeviceThatCameBackAsANewMember` and `TestARestoredKeyHoldsForAKnownMembersDeviceThatCameBackAsANewMember`.
