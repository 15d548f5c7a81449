# A full relay kept hosts from being added, and members from following a recovery

A model found this, in the part `operate`.

**How it showed.** Phones held all of a relay's places. Payments worked, but `hosts add`, `create --host` and every `join` of a recovered strand failed.

**Cause.** A full relay seats a device in a phone's place if the caller says that it is storage. Calls outside a strand's own circle never said so.

**Fix.** Those to a host that is being enlisted, to another history's voters, and to a device that a link or a record names as a voter now do.

Cost: none.

**Test.** `TestHostsAreAddedAndARecoveryFollowedThroughAFullRelay`.
