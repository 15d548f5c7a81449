# Some advice could not work, and `dev` left its manifest

A model found these, testing the operator's tools. None of the fixes has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `guests evict CREATOR` advised `--force` for a guest with no recorded creator, which doesn't delete it | One hint served every refusal | It says to evict by name | `TestAHintPromisesNothingThatMayNotWork` |
| On a restored folder, `sql` and `export` advised `--stale`, whose error advised `--remote`. Neither works there | A hint knows only the error's code | Each says when it holds, or points to `doctor`, which knows | The same |
| On a full disk, `doctor` said that queued writes work | It didn't look at the disk | It does | `TestTheDoctorPromisesNoQueuedWritesOnAFullDisk` |
| `doctor` passed an only voter, or an idle host, whose clock was hours off | It compared only with the strand's time, and only if it woke the strand | A storage device also warns if it is over a minute off from all its relays | `TestTheDoctorComparesAVotersClockWithItsRelays` |
| `dev` left `network.json` when its terminal closed | SIGHUP ended it at once | It stops as for an interrupt, unless it runs under `nohup` | `dev.txtar` |
