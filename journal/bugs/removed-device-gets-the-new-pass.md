# A removed device was given the passes of later relays

A model found this, in the part `network`.

**How it showed.** A member was removed, one relay got a new pass, and another was added. The removed device looked for the voters, and both relays then admitted it.

**Cause.** Storage devices filed today's relays under every discovery key, and the oldest nearly always stays.

**Fix.** A record names relays only under a secret that no removed device can know. These are all the secrets that a strand publishes under:

| Secret | An ex-member has it | Its record |
|---|---|---|
| The newest discovery key | No, since each removal makes one | Names relays |
| An older key | Yes | Names none |
| An invitation made since the last removal | No | Names relays |
| An earlier invitation | Yes, in its copy's pages | Names none |
| That of [last resort](../last-resort.md) | Yes | Names none |

Tickets and marks are under a device's own secret. Naming the relays that were listed when a key was replaced would need them stored, and a sleeper mostly knows those.

**Cost.** A device that slept through a removal reaches a voter at the relay where it found the record, by a spare reservation. A storage device that has yet to be upgraded still gives the passes away.

**Test.** `TestNoSecretThatARemovedDeviceKnowsLeadsToALaterRelay`.
