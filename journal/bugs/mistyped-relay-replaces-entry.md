# `relays add` with a mistyped port replaced the only relay

A model found this, in the part `operator`.

**How it showed.** The address had the listed relay's key, so it took that entry's place. Devices that restarted, and new links, then led nowhere.

**Cause.** Nothing tried the address. The same went for removing the one relay that worked from a list of dead ones.

**Fix.** Before an admin's change drops an address that answers, the device checks that the new one does, or for a removal that some other does. It calls with a new key and socket, since its own connection would reach the relay by any address that works.

**Cost.** Such a change takes a round trip longer, and a refusal up to 3 s. A relay's new address can't be listed before something answers there, unless the old one is gone.

**Test.** `TestAWorkingRelayIsNotGivenUpForAnAddressThatLeadsNowhere`.
