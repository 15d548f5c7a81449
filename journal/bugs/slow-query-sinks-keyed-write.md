# A slow query sank the keyed write before it

A model found this, in the part `client-fixes`.

**How it showed.** A keyed pipeline of one write and a query of 10 s got `too_large` for both. The last release committed the write.

**Cause.** A keyed request's queries had been moved into its commit, so that a repeat gets their first rows. So they shared its limits.

**Fix.** A request that passes a limit in its last queries leaves its key free. The node sends it again with those skipped, and then runs them itself. They stay in the program, so a request without them is still another one.

**Cost.** The leader has by then spent up to 5 s on the query. A repeat takes two round trips, and its queries read afresh.

**Test.** `TestAQueryThatIsTooMuchForAKeyedCommitDoesNotSinkItsWrite`.
