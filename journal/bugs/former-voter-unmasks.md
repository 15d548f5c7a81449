# A former voter could learn the address of a `--relayed-only` device

A model found it by reading [the first fix](relayed-only-unmasked.md).

**How it showed.** A device slept through a voter's removal. That voter named a relay of its own, in a `Summons`, a rendezvous record or a ticket, and the device called it. A `Summons` also replaced the whole list of any device with no copy, which could cut it off.

**Cause.** The word of one device that had once been a voter was enough.

**Fix.** Any device saves a `Summons` only if a fresh read shows that its sender leads. With no majority, the list is only a hint, like a record's.
A hidden device takes such a hint only for relays that most of its voters have named, and from a ticket only those that it already uses.

**Cost.** A hidden device that can reach no majority, and has the word of fewer, depends on the voters' [spare reservations](../spare-reservations.md) at the relays that it knows.
A former majority can still name a relay to a device that slept, as it can forge all else that the device would check.

**Tests.** `TestAFormerVoterCannotNameARelayToAHiddenDevice`, `TestAFormerVotersTicketDoesNotUnmaskAnEmptiedDevice` and `TestAHiddenDeviceCallsOnlyARelayThatMostVotersName`.
