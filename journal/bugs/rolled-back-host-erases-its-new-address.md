# A rolled-back host erased the only record of its new address

A model found this, while it tried to break [an earlier fix](emptied-host-revives-its-old-address.md).

**How it showed.** A host's disk went back to a snapshot, and it started while the relay with its new address was down. The leaked address then worked for good.

**Cause.** A snapshot keeps the disk's id, so every relay passed for read. The host filed its old records at all of them.

**Fix.** A host files only at relays that it has read since it started.

**Cost.** One more reading of each relay at each start.

**Test.** `TestARolledBackHostDoesNotEraseItsLatestAddressAtARelayThatWasAway`.
