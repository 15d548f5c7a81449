# An invitation stayed refused after the disks had been freed

A model found this, in the part `core`.

**How it showed.** A member's `invite` got `disk_full` until somebody wrote in that strand, if its voters shared a busy strand.

**Cause.** Only a write's trial asked the voters for their room. Other refusals went by the last reports, and voters that hear each other anyway send no more.

**Fix.** Such a refusal asks them in the background, so the next try finds the room.

**Test.** `TestAnInvitationFindsTheDiskThatHasBeenFreed`.
