# A slow copy filled its donor's disk

A model found this by reading, and a Go test then showed it.

**How it showed.** A phone copied a strand over a slow link while its rows were rewritten. The only voter had less free disk than the strand takes. Commits got `disk_full`, though the strand had not grown, until the copy ended or half an hour had passed.

**Cause.** A donor holds one state still for each copy, which can keep a second version of every page. A full disk made it give up the log that it kept for the copy, but not those pages.

**Fix.** When the disk is full, or a checkpoint has failed, the donor lets go of the states before its last checkpoint. The receiver goes on from a newer one.

**Cost.** From such a donor a copy fetches the changed pages again. It doesn't finish while they change faster than its link carries them, unless another voter has the room.

**Test.** `TestASlowCopyDoesNotFillItsDonorsDisk`.
