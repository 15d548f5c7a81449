# A replica that a rollback has overtaken needs disk for three copies

A model found it, testing the check before a page copy (`late-copy`). **It is open.**

**How it shows.** After a real rollback of a 200 MB strand, a phone with 370 MB free answers `catching_up` to every read until space is freed. Nothing is lost. Before the check, it lost the commits silently, which was worse.

**Cause.** The replica learns that it has diverged only once the new pages are staged, and then saves its `abandoned-*` file beside both.

**What was done.** The warning now says how much disk it can take. Discarding the staged pages when the file doesn't fit would do, and was not tried.

**Test.** None. It takes a strand of over 128 MB on a disk that really fills.
