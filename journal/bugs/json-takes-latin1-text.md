# The JSON API committed text that wasn't UTF-8

A model found this, in the part `connectors`.

**How it showed.** A body in Windows-1252 stored U+FFFD for `ü`, or a byte that matched nothing.

**Cause.** The decoders replace such bytes or pass them on, and only escapes were checked.

**Fix.** Every JSON body must be UTF-8, libSQL's too.

**Cost.** One more pass over each body.

**Test.** `TestARequestThatWouldBeMisreadCommitsNothing`.
