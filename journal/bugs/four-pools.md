# Other strands' dead relays cut off a healthy strand

A model found this, in the part `network`.

**How it showed.** Two devices shared five strands with different relays, and the relays of the newest four were gone. The fifth had `no_quorum` for good.

**Cause.** A peer was sought in the four newest lists of relays that it shared with this device, whatever their health.

**Fix.** Lists in which no relay works come last, and the list of a strand that has lost its voters comes first and is never left out. See [widening-searches.md](../widening-searches.md).

**Cost.** Nothing.

**Test.** `TestOtherStrandsDeadRelaysDoNotHideAPeer` in `mesh`.
