# UPDATE … FROM cashed one voucher 100 times

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A member with only `update:` on a view of its unused vouchers joined it with `generate_series(1, 100)`. A voucher of 5 gave a balance of 500.

**Cause.** For a table SQLite keeps one row of the join for each target row. For a view it keeps them all, each with the `OLD` from before the first.

**Fix.** `UPDATE … FROM` on a view or virtual table needs `write`. On a table it is still allowed.

**Cost.** Such a member must use a subquery.

**Test.** `TestAViewsTriggerRunsOnceForARow`.
