# A relay that refused a ticket erased the one before

A model found it by reading [the limit on heavy addresses](pass-holder-fills-marks.md).

**How it showed.** In a test of the relay's board alone. A device's ticket grew, the relay had no room for its address, and the device was left with none there. That limit had brought this on from three quarters full.

**Cause.** The old record, or the publisher's oldest, was removed before the new one was judged.

**Fix.** It is removed only once the new one has been admitted.

**Cost.** None.

**Test.** `TestARefusedTicketCostsItsPublisherNoOther`.
