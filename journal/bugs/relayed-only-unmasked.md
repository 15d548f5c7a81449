# A member could learn the address of a `--relayed-only` fellow

A model found this, in the part `network`.

**How it showed.** A read-only member filed a record that named its own socket as a relay. The fellow sent a hello there as soon as it missed the voters.

**Cause.** Any record's relays were used, before its publisher had proved anything. So were those in a fellow's ticket, and in the records that an appeal looks up.

**Fix.** With `--relayed-only`, a device takes relays only from a device that it knows for a voter. It reaches any other publisher at the relays that it has, by a [spare reservation](../spare-reservations.md).

**Cost.** Such a device can't find new voters that have no reservation at any relay that it knows: those of an earlier release, or at relays that are over half full. It then needs a fresh link. A former voter could still name a relay, until [a later fix](former-voter-unmasks.md).

**Test.** `TestAHiddenDeviceCallsOnlyTheRelaysThatAVoterNames` in `discovery`, and `TestAFellowsTicketDoesNotUnmaskAnEmptiedDevice` in `node`.
