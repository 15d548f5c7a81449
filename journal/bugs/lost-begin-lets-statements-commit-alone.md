# What the serverless client lines up behind a lost `BEGIN` commits alone

A model found, in the part `client-fixes`, that this is no permanent limit, as the guarantees had said. It is open in part.

**How it shows.** An application doesn't await `BEGIN`, and that request gets no reply. The statements behind it commit one by one.

**Cause.** They are byte for byte a connection's lone writes, but only on a URL that serves those. On `tx/` the real client had them refused. It couldn't stay there, since a commit sends it to the URL that it states, and it wasn't allowed to state that one.

**Fix.** It may state `tx/` if that is where it is. This protects only a program that opens such a connection. To be safe by default, `BEGIN` would have to be refused on any other, as it is for the `libsql` package, which would stop every program that follows the manual.

**Cost.** None.

**Test.** `TestAClientThatIsGivenTheURLForTransactionsCommitsNothingBehindALostBegin`. `TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone` is expected to fail.
