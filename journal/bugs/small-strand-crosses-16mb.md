# A small strand that had run out of room became a large one, and stopped

A model found this, in the part `operator`.

**How it showed.** The voters had between 80 and 128 MB free. Their strand grew to 16 MiB and was told `disk_full`. After some keyed writes or invitations nothing committed any more, not even a deletion.

**Cause.** A small strand could grow to the very size at which twice the space is kept from it. The overdraft for the leader's records then took it across.

**Fix.** Growth still stops at 16 MiB, but the larger reserve begins only at 19. The overdrafts come to 1.25 MiB, which leaves the rest for changes of membership. Stopping growth earlier would have left a strand that was stuck already as it was.

**Cost.** A strand of 16 to 19 MiB goes on committing down to 64 MB of free space, though it can't grow.

**Test.** `TestASmallStrandThatHasRunOutOfRoomStaysSmallThroughItsOverdrafts`.

## A copy of such a strand

A model read that a copy was still refused above 16 MiB, so a voter that had lost its disk never got back a strand that it had room for. The same 19 MiB now holds there. `TestAVoterThatLostItsCopyOfAnOverdrawnSmallStrandHasRoomForItAgain` shows it.
