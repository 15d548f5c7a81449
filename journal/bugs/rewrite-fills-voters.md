# A write that added nothing was accepted, though no voter could save it

Models found this, in the parts `operator` and `core`.

**How it showed.** One `UPDATE` of 57 MB, on voters with 165 MB free, filled their disks and cost the strand its majority. One of 200 MB, with 180 MB free, committed and could never be saved.

**Cause.** The leader asked for room only for added pages. But a checkpoint writes each changed page afresh before it frees the old one, and the log holds the write's bytes twice meanwhile.

**Fix.** Each voter also names the disk that it has above its last reserve. A write that needs more of that than a majority has is refused as `disk_full`. Going by the room for growth was the other option, but that would refuse rewrites that get through by using the reserves for a moment.

**Cost.** One more field between voters, and one more round trip before a write that changes over 4 MB. A deletion that changes very many pages and empties few is refused too, and must be done in parts.

**Test.** `TestARewriteThatTheVotersCouldNotSaveIsRefused`.
