# A Hrana batch that was repeated under its key paid twice

Found by a model, in the part `field`.

**How it showed.** A batch gave a bonus only to a payer who had paid before, and then paid. Its first attempt skipped the bonus. The repeat ran it, and paid again.

**Cause.** A request's writes were numbered as they ran, so the bonus took the payment's key and the payment got an unused one.

**Fix.** Each `BEGIN`, write and script has a place, counted from the request's text. A transaction uses up the places that it spans, and those skipped just before it. See [one-key-one-outcome.md](../one-key-one-outcome.md).

**Cost.** A request of several writes stores two rows for each. One that skips a write outside a transaction takes a round trip to ask after it. Transactions have a new field, which older voters ignore.

**Tests.** `TestARepeatDoesNotRunWhatItsFirstAttemptSkipped`, `TestEachWriteOfARequestCommitsOnceAndAWithdrawalEndsThemAll`, `TestEveryEndingKeepsToItsKeysOneOutcome`.
