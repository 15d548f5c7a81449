# One creator could fill a host, whatever its share

A model found it, in testing the fixes to hosts.

**How it showed.** With `--host-bytes-each 10MB`, a creator filled a strand, removed the host from it, and went on to the next. The host kept all five, at 40 MB.

**Cause.** [An earlier fix](dismissed-guest-keeps-quota.md) made such strands count against nobody, and deleted them only when the whole host was nine tenths full. Before it, the creator's next strand had them deleted.

**Fix.** They are also deleted once they and their creator's other strands together pass its share.

**Cost.** None.

**Test.** `TestStrandsThatHaveRemovedTheHostMustGoWhenTheirCreatorNeedsItsShare`.
