# A watched query that ended in a semicolon showed nothing for good

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `GET watch` answered 200 with no columns and no further event.

**Cause.** `URL.Query` drops a pair that it can't parse, and an empty statement was accepted.

**Fix.** A semicolon is text. A bad escape or an empty query is refused.

**Cost.** None.

**Test.** `TestAWatchedQueryIsRunOrRefused`.
