# One failed read at start emptied a voter's log

A model found this, in the part `core`.

**How it showed.** A voter restarted after a crash, and one read of a Pebble table gave EIO. It went on voting, and a fresh read had 40 of 80 acknowledged rows. Their positions were used again.

**Cause.** `Log.restartAt` asked for the term of the checkpoint's entry, and took any error for "another term", which empties the log. `AppendCommitted` overwrote entries on the same reasoning, for errors without an errno.

**Fix.** Only another term, or Raft's two errors for an absent entry, empty or overwrite the log. Any other error fails the open, which is tried again. See [errors-and-evidence.md](../errors-and-evidence.md).

**Cost.** Nothing.

**Test.** `TestAFailedReadDoesNotEmptyTheLog` in `replica`, and the sweeps in `internal/device/node/sweep_test.go`.
