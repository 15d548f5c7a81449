# The outbox said only `committed` of a script whose payment was rejected

A model found this, in the part `clients`.

**How it showed.** A script added a payee and then paid in a transaction, which broke a `CHECK`. It got `unknown_outcome`, and waiting on its id gave a plain `committed`.

**Cause.** A request that keeps any part is a commit, and its failures were only in its results, which the outbox doesn't show.

**Fix.** The verdict has the first failure, and the entry shows it as its code and reason. It is stored with the transaction's outcome and its key's, since results may be gone by the time that a phone asks.

The script that showed it sends `BEGIN` through the serverless client without stating its URL, which is now refused. It passes with the header added.

**Cost.** Up to 512 bytes more for the outcome of such a request.

**Test.** `TestTheOutboxShowsThatOnlyAPartOfARequestCommitted`.
