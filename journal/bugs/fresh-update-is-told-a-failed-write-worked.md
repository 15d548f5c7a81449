# A fresh Update was told that a failing write had worked

A model found this, in the part `connectors`.

**How it showed.** On a phone with no copy, the body's first run got no error from a payment over the limit.

**Cause.** A retried transaction on a voter takes its plain writes to succeed, and sends them with the commit. It did so even under `Fresh`, whose answers may escape.

**Fix.** `Fresh` runs each write before it returns, as do `mobile`'s `Update` and `UpdateRemotely`.

**Cost.** A round trip for each such write. Go's plain `Update` and `mobile`'s `UpdateOptimistically` still save it.

**Test.** `TestAFreshUpdateWithNoCopyIsToldOfAFailedWriteAtOnce`.
