# A delayed packet put an old mark back

A model found this, in the part `voter-fixes`.

**How it showed.** One filing of an only voter's mark came 8 s late, after those of later commits. A rollback then passed, and a fresh read lacked a payment.

**Cause.** A relay kept whichever filing came last.

**Fix.** It ignores one whose packet was sent before another's that it has taken on that connection. A filing that is merely reordered costs a resend. Relays must be upgraded for this.

**Test.** `TestOvertakenFilingBringsNoOldRecordBack`.
