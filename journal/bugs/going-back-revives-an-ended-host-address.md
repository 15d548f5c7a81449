# Going back a release revived a host's ended address

A model found this, in the part `mixed`.

**How it showed.** A host was upgraded, went back to the last release on the same folder, and ended its address there. After the next upgrade that address worked again. The last release also took a lifted bar for a bar.

**Cause.** That release's salts have no serial, so the relay's record of the ended one ranked higher. Lifted bars were kept under the keys of bars.

**Fix.** A folder notes each salt that it has had, and never takes one of those back over an unordered one. Lifted bars have keys of their own, and a bar that the last release writes beside one is the later.

Cost: a bar that is lifted under the last release comes back from the relays at the next upgrade, and must be lifted again. The disk can't tell that from a damaged record, which must not lift a bar.

**Test.** `TestAnAddressThatTheLastReleaseHasEndedStaysEnded`, `TestTheLastReleaseReadsAndMakesBarsAsThisOneDoes`.
