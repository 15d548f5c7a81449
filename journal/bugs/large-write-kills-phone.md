# A very large write killed devices with little memory

A model found this, in a run with capped memory.

**How it showed.** A write of 490 MB killed a follower that was capped at 300 MB. The entry was stored before it was applied, so each start would apply it again.

**Cause.** Decoding a delta holds all its pages in memory.

**Fix.** A device that doesn't vote takes no entry that changes over 64 MiB, from the feed or from a donor's log. It copies the pages, which go straight to disk. In one run its peak fell from 574 MB to 74, and it had the write after 8.2 s and not 6.3. A decoder that streams would have helped voters too, but a delta copies from anywhere in its old pages and its parcel.

What all members stage at once is now bounded too, at 128 MiB. A further write of over 1 MiB is refused as `overloaded`, and a queued one is sent again.

**Cost.** Such a device fetches the write's bytes a second time, and on a metered network that copy pauses like any other. The start of each fed delta is decompressed twice. Voters have [a fix of their own](large-write-kills-voter.md).

**Later.** It [decodes such an entry straight to its disk](../wide-commits.md), and copies only if that has no room.

**Test.** `TestAPhoneTakesAWideWriteAsItsChangeAndKeepsNoneOfItInMemory` in `node`, and `TestWhatIsStagedTogetherIsBounded` in `sequencer`.
