# A cancelled write was "rejected", though its key had committed

Found by a model, in the part `clients` and `offline`.

**How it showed.** A payment committed unheard. The application queued it under the same key, and the user cancelled it. The outbox said "rejected: cancelled". A removed device's said "removed".

**Cause.** Neither a cancellation nor a denial looked at the key.

**Fix.** A cancellation carries its write's key and digest, and gets the key's outcome. A removed device is told of a commit under its key, in the outbox, by a repeat and by a withdrawal, but gets no results from after its removal.

**Cost.** A removed device's keyed write now waits for the voters, for up to 5 s, before it fails as `removed`. That device can learn the position of a later commit whose key it knows.

**Tests.** `TestEveryEndingKeepsToItsKeysOneOutcome`, `TestQueuedWritesDoNotPassToTheDevicesNextMember`.
