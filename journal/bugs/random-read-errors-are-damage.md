# Reads that failed at random counted as a bad sector

The simulation found it, at seed 1164 of 2,000, and a model traced it. It had no script.

**How it showed.** An only voter's disk failed one read in five for a second, and lost nothing. The voter marked its replica as damaged, and waited for good for a peer to repair it.

**Cause.** A slot counted as bad if it had failed over 5 s before, and failed once or twice more while another could be read. An earlier hiccup supplied the first failure, and chance the rest. The key-value space's files had the same rule.

**Fix.** The slot must also fail 16 times running, with another read succeeding between each two. A disk that fails at random does that about once in five million tries, at worst.

**Cost.** 16 more reads of a sector that is truly bad.

**Test.** `TestReadsThatFailAtRandomAreNoBadSector`.
