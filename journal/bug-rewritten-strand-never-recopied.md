# A device with room for one copy never caught up after a rewrite

A model found it, testing the core (`core`). It is fixed for storage devices, and **open for others.**

**How it showed.** Three voters had disks of 1 GiB and a strand of 480 MB. Every row was rewritten while one was away. It then fetched pages until 125 MB were left, and stayed there, saying that its disk was full.
With another voter away, nothing committed.

**Cause.** A copy keeps the old pages until the new ones are all there, so that the device stays readable.

**Fix.** A storage device deletes its page file, and is repaired as after damage. Its log stays, and with it what it has promised. [An error must not lead to erasing](disk-states.md), so all of this must hold:

- For a minute the disk has been full, while the copy would have fitted in place of that file. A disk that another program has filled seldom passes for that.
- A majority then confirms a later state of the same history. A device that is copying is no part of one, so every commit in the old pages is on other devices.
- The network is not metered, where the copy would pause.

The finder's case now catches up in 69 s, and commits with another voter away.

**Cost.** That device answers `catching_up`, to stale reads too, until the copy is whole, and fetches again what it had staged. If both its fellows lose their disks meanwhile, it has nothing for `recover`.

**Why other devices wait.** No copy in room for one can keep a whole snapshot readable throughout. A phone may go offline at any moment, and its stale reads are promised, while nobody else needs its copy. Free space ends the wait, and so does dropping the copy and fetching it again.

**Tests.** `TestAVoterWithRoomForOneCopyCatchesUpAfterARewrite`, `TestAVoterKeepsItsOldPagesUntilAMajorityHasNewerOnes`, `TestClearedPagesFreeTheirFileAndCanBeFilledAgain`. `TestADeviceWithRoomForOneCopyCatchesUpAfterARewrite` has a phone, and is expected to fail.
