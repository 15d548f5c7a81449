# After a rollback, the feed skipped new commits and kept lost ones

A model found this, in the part `field`.

**How it showed.** A strand's only storage was put back from a backup. A member's `log --follow` gave three lost commits and then only the last two of five new ones, with no error.

**Cause.** The cursor was a bare position, and the strand gave its positions out again.

**Fix.** [A cursor now goes with a tenure](../feed-cursors.md). A running feed compares the tenure of its last commit with the voter's. For a resumed one, the device remembers which tenures' positions it has given out, or held in a copy that it gave up. A mismatch is `history_gone`.

**Cost.** Nine bytes in each record, and one unsynced write for each answer that moves a feed on. On that device, a position that was lost is never a cursor again, even for the commit that has it now. A consumer that resumes through a device which never saw the lost commits, or was itself rolled back, is told only while the strand is short of its position.

**Test.** `TestACursorDoesNotOutliveItsCommitInARollback`.
