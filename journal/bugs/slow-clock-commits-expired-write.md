# One slow clock let an expired write commit

A model found this, in the part `hosts`.

**How it showed.** Two of three hosts came back from an outage, one of them two hours slow, and committed a payment that had expired meanwhile.

**Cause.** Expiry went by the strand's time alone, which follows the earlier of two clocks.

**Fix.** While the later clock is past the expiry, the write stays queued. That alone would let one fast clock hold back every such write, so the doubt is dropped if the relays side with the strand's time. A relay never rejects a write, or moves that time.

**Cost.** The write, and those behind it, wait until the third voter returns or the strand's time passes the expiry. Clocks within 2 s count as agreeing.

**Test.** `TestOneWrongClockOfTwoDoesNotDecideAWritesExpiry`.
