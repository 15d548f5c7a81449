# A small file on a bad sector kept a node from starting

A model found this by reading, and a Go test then showed it.

**How it showed.** A small table, the manifest, or one of `device.id`, `seal`, `pulse` and `stopped` gave EIO for good, and every start failed.

**Cause.** [A sector counts as bad](unreadable-sector.md) only while another of its file can be read, and these files have no other. The last four were not judged at all.

**Fix.** For such a file the device's key stands in for the other sector. The disk must still take a synced write. A table or manifest is then damage. The others hold only evidence, so they are deleted, and the folder keeps its records, at worst as a copy.

**Cost.** None. A key that can't be read still stops the node, since nothing can replace it.

**Test.** `TestAFileOfOneSectorThatCanNeverBeReadStopsNoStart`.
