# A node that starts on a full thin volume may never finish starting

A model found this, in the part `voters`.

**How it showed.** It had no API and no stale reads until the volume's pool had room.

**Cause.** The start's probe lands on blocks that the pool has already given, and passes. Pebble is then opened for writing, and repeats its first flush without end. If that passed too, the node's own first batches waited for ever. A disk that gave `EIO` or was read-only failed the start, which also could not lock the folder.

**Fix.** Any write that fails while Pebble opens now fails that open, a table's too, and the store falls back to reading. Pebble is told that the table was written, and can't open it. A disk that is read-only or gives `EIO` at the start counts as full. The start's own batches stop waiting once the disk has refused them twice. On Linux a read-only folder is held by a lock for reading, which keeps out writers, and by `flock`, which keeps out other readers.

**Cost.** One failed write of a table at the start leaves the node read-only for 100 ms. On a read-only disk commands may not find the node, which can't write `api.address`.

**Test.** `TestAStartDoesNotWaitForATableThatTheDiskRefuses` and `TestANodeStartsAndServesReadsOnADiskThatTakesNoWrites`. The real program also started 50 times on a full thin volume, and on ext4 that was mounted read-only.
