# Telling which history a feed's cursor belongs to

**Problem.** The manual has a consumer store a bare position. A strand that is rolled back gives its positions out again, so a model's consumer kept three lost commits and skipped three new ones, with no error.

**Decision.** Each record names its tenure, which is random and which no rollback continues. A voter says which tenure committed the position that its answer follows. A running feed compares that with its last commit's. For resumed feeds, each device saves the spans of positions that it has given out, by tenure, and adds those of any copy that it gives up.

The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| A cursor with a checksum in it | Every consumer that follows the manual would stay wrong |
| Compare checksums only in a running feed | It does nothing for a consumer that restarts |
| Remember one range when the copy is given up | A device with no copy never notices, and the point where the histories part is not known yet |
| Leap the positions ahead, as a recovery does | It alone would help a consumer on any device. But a rollback that loses commits is one that the voter couldn't tell from a reboot, so every reboot of an only voter would have to leap |

The leap [was built later](bugs/feed-skips-after-rollback.md), beside the spans, which still cover a disk that was trusted and rolled back.

A position that two commits have had stays refused on that device. Trusting it again once the new commit had been read would let anybody's `log` hide the loss from a consumer that was stopped.
