# One bad byte stopped the example wallet for everyone

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After a message that wasn't UTF-8, every page stayed at "Fetching the ledger".

**Cause.** SQLite's JSON went out unchanged in a text frame, on which a browser closes the socket.

**Fix.** Bad bytes become U+FFFD.

**Cost.** None.

**Test.** `TestAMembersBadBytesDoNotReachThePage`.
