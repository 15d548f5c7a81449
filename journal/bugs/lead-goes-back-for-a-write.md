# The lead went back and forth over a write that no voter could lead

A model found this by reading.

**How it showed.** A leader that lacked the memory for a write passed the lead to a voter with more. That one lacked the disk, and passed it back.

**Cause.** Making way for want of disk looked only at the others' disks.

**Fix.** The heir must also have the memory that the write's trial has shown it to need. With no such voter, the write gets `disk_full`, and the lead stays.

**Cost.** None.

**Test.** `TestTheLeadDoesNotGoBackToAVoterThatLacksTheMemoryForAWrite`.
