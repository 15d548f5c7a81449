# SetKey after a deferred write spent the key

A model found it, testing the clients and connectors (`clients`).

**How it showed.** With no copy, an `Update` that fell back from `INSERT` to `UPDATE` and then set its key could never commit.

**Cause.** The write was taken to succeed while there was no key, and the key kept its rejection.

**Fix.** Deferred writes run before a commit that has a key.

**Cost.** A round trip in that case.

**Test.** `TestAKeySetAfterADeferredWriteIsNotSpentOnItsFailure`.
