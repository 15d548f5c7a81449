# A keyed repeat was refused for a row id that nobody saw

A model found it, reviewing the changes to what a transaction shows (`review-c`).

**How it showed.** A Hrana transaction with an `Idempotency-Key` inserted into a table with no `INTEGER PRIMARY KEY`. Its repeat ran the same statements and was shown the same, and got `invalid` where the second release gave the first outcome.

**Cause.** Validating the lack of a row id added a taking, which holds the hidden row id so that a leader of the second release can still compare it. Takings are in the key's digest, and the first attempt's row gives the repeat's another hidden id.

**Fix.** The digest leaves those takings out. An insert that gave an id still differs from one that gave none, by the taking that it has. Zeroing the value would have made every such insert conflict on an older leader,
and would still have refused the repeat of a transaction that the second release had committed.

**Cost.** None.

**Tests.** `TestAKeyedRepeatThatInsertsWithNoRowIDGetsTheFirstOutcome` and `TestTheHashOfWorkHasOnlyTheEffectsThatWereShown`.
