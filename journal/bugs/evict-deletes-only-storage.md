# An eviction deleted a strand's only storage, with no warning

A model found it, in the operator's tools.

**How it showed.** A strand's founder had given up storage, which left one host. The first `guests evict` there deleted the strand. A host with nothing free gave no warning of any kind, and an eviction of a creator that was refused for one strand didn't say that it had deleted the others.

**Cause.** The warning went by the error of the host's attempt to leave, and knew only `overloaded`. The refusal to unseat the last storage device is `forbidden`, and a host that is too full to vote gets `no_quorum`.

**Fix.** If the host has not left, `Strand.Reliance` looks at the voters, and not at the error. It refuses if this is the only storage, or if the voters that answer are a majority only with this one. It writes nothing, so a host with nothing free asks it before it deletes the pages. The error for a creator names what was deleted and what was kept.

**Cost.** An eviction with no majority takes up to 3 s longer. A host that is too full to vote can't leave, so as one of two voters it needs `--force`.

**A second try.** The first fix missed a host that was the only storage in the roster, but did not vote yet. Its test failed now and then for that.

A host whose fellow voters are all away can't know whether they will return. That [takes force too](evict-with-others-silent.md), since a later fix.

**Tests.** `TestEvictingAStrandsOnlyStorageTakesForce`, `TestAnOnlyStorageDeviceThatHasYetToVoteIsNotEvicted`, `TestAFullHostDeletesAStrandsOnlyStorageOnlyByForce`, `TestAHostThatIsTooFullToLeaveEndsNoMajority`, `TestEvictingACreatorSaysWhatWasDeletedAndWhatWasKept`.
