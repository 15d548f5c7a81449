# A write through `QueryRowContext` failed for good, and had committed

A model found it, testing the clients and connectors. It is fixed for a context that ends during the call.

**How it showed.** `Scan` of an `INSERT … RETURNING` gave a bare `context deadline exceeded`, which is final, though the row was there: up to 7 of 15,000 tries with deadlines near a round trip.

**Cause.** The context ended as the verdict arrived. The driver returned the rows, and `database/sql` closed them with the context's error.

**Fix.** The driver returns `unknown_outcome` instead, and names the position. The same load then had no such failure in 30,000 tries.

**Cost.** That error has no `ID`, since the outbox has nothing to settle.

**Test.** `TestAQueryThatCommitsAsItsContextEndsDoesNotFailForGood`.

**What is left** is a context that ends after the call and before the rows are read. No driver can fix that, since `Rows.Err` returns the context's error without calling it.
