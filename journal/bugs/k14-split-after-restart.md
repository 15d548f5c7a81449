# With its default settings, the serverless client committed half a payment

A model found this, in the part `clients`.

**How it showed.** A request inside a transaction got no reply, and the next statement committed alone: after a restart of the node, after two minutes, or beside another connection's lone `ROLLBACK`.

**Cause.** The client forgets its transaction then, and its next write looks like a new connection's. The node guessed, from records that were in memory and had to lapse.

**Fix.** Its `BEGIN` is refused unless it states its URL, which makes such a write plain to see. The guessing is deleted. [The options](../refusals-inside-transactions.md#the-exact-rule-after-all).

**Cost.** Programs that use its transactions must add one header. Its `compat` module can't, and must use batches. A client that sends pipelines of the same shape must name itself.

**Test.** `TestAServerlessClientThatStatesNoURLBeginsNothing`, and `serverless.test.js` with the real client.
