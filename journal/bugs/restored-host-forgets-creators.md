# Evicting a creator silently left the guests that a restored host had got back

A model found it, testing hosts. **Part of it is open.**

**How it showed.** `guests evict CREATOR --force` succeeded, and left two of that creator's three strands.

**Cause.** Only the host's disk records a creator. A strand that comes back by its ticket has none.

**Fix.** The eviction names each guest that has no creator on record and may be this one's, and fails with `forbidden`. That is a guest whose roster says that the device's member added the host, or any strand whose copy has yet to come or can't be opened. It deletes no more than before.

**Cost.** The command fails until those are evicted by name, even if another device of that member brought them.

**What is open.** The creator stays unknown, so such guests escape its limits. A roster names the member who added a host, and a creator is a device: to go by the roster would let a forced eviction delete what another device brought.
A guest is not named if its roster no longer lists the device.

**Test.** `TestEvictingACreatorNamesTheGuestsThatARestoredHostCannotPlace`.
