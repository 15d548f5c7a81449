# A removed host passed its own removal on to its readers

A model found this, in the parts `pools` and `tests`.

**How it showed.** A pool replaced a host whose disk was slow or full. Members that were reading there recorded that they had been removed, and rejected their own queued writes.

**Cause.** To serve a read, a voter asks the leader for a read index, and was told `removed`. It hid that from the reader only if it had recorded its removal, which it gives up on after a second. The reader believed any voter that said the word.

**Fix.** A server passes on `removed` or `forbidden` only if its roster says that of the reader. Every other served call already goes by the roster alone. A reader that is told `removed` asks the leader for a read index itself, and believes only that answer, so it is safe from a host that has not been upgraded too.

**Cost.** A device that really was removed takes one more round trip to learn so from a remote read.

**Test.** `TestAVoterThatCannotRecordItsRemovalDoesNotPassItOn` and `TestAReaderAsksTheLeaderBeforeItBelievesThatItWasRemoved`.
