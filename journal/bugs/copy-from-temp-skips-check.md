# A copy from a temporary table skipped a check

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A member with `write` committed a balance of -490 under `CHECK (balance >= 0)`.

**Cause.** Whole records are copied without the checks that both tables share. The member had given its own table that check without its rows passing it.

**Fix.** For a member without `schema`, a copy into a lasting table is an ordinary insert once the transaction has a temporary object. Verifying the checks afterwards would still have trusted the source's indexes.

**Cost.** Such a copy doesn't keep hidden row ids.

**Test.** `TestATemporaryTableGetsAWriterPastNoRule`.
