# One write took a host to twenty times its quota

A model found this, in the part `operator`.

**How it showed.** A guest whose other voters had room committed 200 MB at once, and a host of 10 MB stored it. By reading, one entry could fill a phone's disk likewise.

**Cause.** The quota was told of growth after an entry had been applied, and stopped only the next.

**Fix.** A replica that is short of room reads from each delta's start how large it leaves the pages, and refuses entries that would pass its quota and grace, or the disk's last reserve. It then counts as full. A leader that keeps to this host's room can't take an entry back, and the room may have shrunk since it was told, so its entries are refused only past the whole quota.

A host that leads holds whatever it proposes. If a write fits the majority and not the leader, that hands over first, and the device sends the write to the next.

**Cost.** With little room, each entry's first block is decompressed twice. Strands that grow at the same moment can still each take the room that all were told of.

**Test.** `TestOneWriteDoesNotTakeAHostFarPastItsQuota` and `TestOneWriteDoesNotFillAPhone` in `node`.
