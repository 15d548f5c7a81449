# A pool's address stopped working when the pool changed its relay

A model found this, in the part `pools`.

**How it showed.** `create --pool` said that the pool did not answer, on a node that had the new relay.

**Cause.** The search looked only at the address's relays, and gave those to the new strand.

**Fix.** It also looks at the node's own. The pool's answer names its present relays, which are used if all the voters that answered agree.

**Cost.** One more lookup, on a node that has other relays.

**Partly taken back.** An address now works only while [most of its own relays answer](one-quick-relay-of-three-leads-to-a-rival.md), since any other relay could hide a rival. So a pool that retires its only relay needs its new address again, and the error says so.

**Tests.** `TestAnAddressWorksBesideOneDeadRelayOfThree` and `TestAPoolWhoseRelayHasGoneNeedsItsNewAddress`.
