# A change of leader among large writes stopped all writes for good

A model found this, in the part `core`.

**How it showed.** The leader was restarted while 24 members were each sending 60 MB. From then on no write was answered, on any voter, and nothing was logged.

**Cause.** A tenure's first program deleted all the chunks that earlier leaders had staged, in its own batch. Past 512 MiB that batch could not be encoded, the tenure ended, and the next began the same way. The chunks of one abandoned write, up to 500 MiB, could likewise sink the batch of whichever program swept them.

**Fix.** Leftover chunks are deleted 8 MiB to a batch: with each program, and between batches until none is left. New chunks are numbered below them. A strand that is stuck in this way mends itself at its first write. A batch that can't be proposed is now logged. What all members may stage together is still bounded only by the strand's room.

**Cost.** Nothing.

**Test.** `TestAnEarlierLeadersChunksAreDeletedInSteps` in `node`. It checks the steps with 30 MB, since half a gigabyte is too much for a quick test.

Since all that is staged together has been bounded at 128 MiB, the script can no longer stage the 560 MB that it waits for. With the leader restarted at about 70 MB instead, the next write commits.
