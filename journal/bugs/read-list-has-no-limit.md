# A local read of many statements had no limit on its results

A model found it, testing the clients and connectors (`clients`).

**How it showed.** 800 bytes of SQL took the node to 1.6 GiB.

**Cause.** Each result was limited, and all were kept.

**Fix.** They are held to 64 MiB together, as a remote read's are.

**Cost.** A larger read now gets `too_large`.

**Test.** `TestTheResultsOfAReadAreLimitedTogether`.
