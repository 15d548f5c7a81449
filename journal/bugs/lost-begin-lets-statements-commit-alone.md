# What the serverless client lines up behind a lost `BEGIN` commits alone

A model found, in the part `client-fixes`, that this is no permanent limit, as the guarantees had said. It is open.

**How it shows.** An application doesn't await `BEGIN`, and that request gets no reply. The statements behind it commit one by one.

**Cause.** They are byte for byte a connection's lone writes, but only on a URL that serves those. On `tx/` the real client had them refused. It can't stay there, since `nextURL` sends it out after a commit, and `statedURL` refuses to be told that URL.

**Fix.** None yet. Letting it stay would protect only programs that open a second connection. To be safe by default, `BEGIN` would have to be refused on any other, as it is for the `libsql` package.

**Cost.** That would stop every program that follows today's manual.

**Test.** `TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone` is expected to fail.
