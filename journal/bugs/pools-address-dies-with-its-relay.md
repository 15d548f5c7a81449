# A pool's address stopped working when the pool changed its relay

A model found this, in the part `pools`.

**How it showed.** `create --pool` said that the pool did not answer, on a node that had the new relay.

**Cause.** The search looked only at the address's relays, and gave those to the new strand.

**Fix.** It also looks at the node's own. The pool's answer names its present relays, which are used if all the voters that answered agree.

**Cost.** One more lookup, on a node that has other relays.

**Test.** `TestAPoolsAddressOutlastsItsRelayOnANodeThatHasTheNewOne`.
