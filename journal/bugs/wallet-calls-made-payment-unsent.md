# A payment that had been made showed as waiting to be sent

A model found this, in the part `wallet`.

**How it showed.** The relay died between a payment's commit and its verdict. For six minutes the page said that the payment was unsent, and that the browser might delete it.

**Cause.** The outbox had one state for "never sent" and "sent, with no answer".

**Fix.** A browser's `Write` has `unsent`, which is set only for a write of this run that no message has carried. The wallet says of any other that it may have gone through. Recording each sending on disk would keep that knowledge over a reload, but would put a second sync before every payment.

**Cost.** After a reload, a payment that never left is also said to have perhaps gone through.

**Test.** In `web/test/paying.test.ts`, "does not say of a payment that was made that it waits to be sent".
