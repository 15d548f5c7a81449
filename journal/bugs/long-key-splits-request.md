# A key of 255 or 256 bytes failed a request's second write

A model found it, testing the clients and connectors (`clients`).

**How it showed.** The first write committed, and the second was refused for its key's length.

**Cause.** A write's number was appended to the key.

**Fix.** The key's length is checked without its part.

**Cost.** None.

**Test.** `TestEachWriteOfARequestCommitsOnceAndAWithdrawalEndsThemAll`.
