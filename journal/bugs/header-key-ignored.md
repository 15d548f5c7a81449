# A write with two keys committed under one

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `withdraw` of the `Idempotency-Key` said that nothing had committed.

**Cause.** The body's `key` silently won.

**Fix.** Two different keys are refused.

**Cost.** Such a request is now `invalid`.

**Test.** `TestAWriteWithTwoKeysIsRefused`.
