# An empty key, or one in the URL, was no key

A model found this, in the part `connectors`.

**How it showed.** With `"key": ""`, an empty `Idempotency-Key` or `?key=k`, a repeat paid twice.

**Cause.** Each was read as no key at all.

**Fix.** Each is refused, on libSQL's routes too. The JSON routes that run or queue SQL refuse any parameter in the URL.

**Cost.** A client that sent an empty key to mean none must leave it out.

**Test.** `TestARequestThatWouldBeMisreadCommitsNothing`.
