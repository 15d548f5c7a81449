# A replica that a rollback has overtaken needs disk for three copies

A model found it, testing the check before a page copy (`late-copy`). **It is open.**

**How it shows.** After a real rollback of a 200 MB strand, a phone with 370 MB free answers `catching_up` to every read until space is freed. Nothing is lost. Before the check, it lost the commits silently, which was worse.

**Cause.** The replica saves its `abandoned-*` file beside its old pages and the new ones that differ.

**What was done.** The warning says how much disk it can take. Discarding the staged pages would let the file be saved, but the old pages stay until the new ones are whole, so fetching those again needs the same room. A fix must delete the old pages first, which was tried for a crowded disk and undone (d196afb).

**Test.** `TestAnOvertakenReplicaNeedsNoRoomForAThirdCopy` is expected to fail. It adds up what the device takes, since the simulated disk can't refuse that file.
