# A keyed transaction that used the clock couldn't be repeated

Found by a model, in the part `clients`.

**How it showed.** With a `uuid7()` key or a default of `CURRENT_TIMESTAMP`, the repeat of a commit was `invalid`.

**Cause.** The key's digest covered the program's header, which has the device's time, seed and position.

**Fix.** It leaves those out. A one-shot program has none, so its digest is as it was, and stored rows are compared with both.

**Cost.** None. The repeat of such a transaction that an earlier release committed is still `invalid`.

**Tests.** `TestAKeyedTransactionThatUsesTheClockCanBeRepeated`.
