# An admin that had slept could remove the last relay that worked

A model found it, in testing the fixes to how devices find each other.

**How it showed.** While one admin's laptop was off, another listed a relay, which then died. The laptop woke and removed the working one, and the strand was left with the dead one.

**Cause.** The guard went by the device's own list. There the relay was the only one, so it left the refusal to the voters, who saw two.

**Fix.** It asks a voter for the present list first, and uses its own only if the voter is too busy to say. `relays add` waits only a second, and goes on with no majority too, since it also takes the address as a hint. An existing test showed that.

**Cost.** A round trip more for `relays add` and `remove`.

**Two admins at once.** Each could still remove the relay that the other's check had relied on. A change now [names the list](../changing-relays.md) on which it was checked, and is checked again if that is no longer the strand's.

**Test.** `TestAnAdminThatMissedAChangeOfRelaysKeepsTheLastThatWorks` and `TestTwoAdminsWhoEachRemoveARelayLeaveOneThatWorks`.
