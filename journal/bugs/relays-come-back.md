# A strand was cut off when its relays came back

A model found this, in the part `network`.

**How it showed.** A voter had moved to its fourth relay while the first three were away. Once they were back, callers got `no_quorum` for up to two minutes.

**Cause.** A search ended after three relays had denied the voter, while the voter was still leaving those three to rest.

**Fix.** After one failed round, a fellow voter, or a member of a strand that has no majority, asks every relay. See [widening-searches.md](../widening-searches.md).

**Cost.** Such a device connects to all of the strand's relays. In the script, the first write commits after 4 s.

**Test.** `TestAVoterIsSoughtAtEveryRelayOnlyByThoseWhoCannotDoWithoutIt` in `mesh`.
