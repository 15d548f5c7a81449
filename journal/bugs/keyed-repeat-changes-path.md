# A keyed transaction could not be repeated in the other place

A model found it, testing the clients and connectors (`clients`).

**How it showed.** It first ran on a storage member, and its repeat on the replica got `invalid`.

**Cause.** Statements that come with the commit are sent open from a voter, and with their answers from the replica, so the key's digests differ.

**Fix.** After `invalid`, the device asks whether the other form has committed under the key, and if so gives that outcome. Sending one form from both places was rejected. Open steps would take a contended transaction out of its chain, recorded ones would cost a remote one a round trip, and either would change the digests of keys that are already stored.

**Cost.** A question or two more before a true `invalid`. A repeat whose last statements now fail on the replica, or answer otherwise than a first attempt there, is still `invalid`, as documented.

**Test.** `TestAKeyedTransactionCanBeRepeatedInAnotherPlace`.
