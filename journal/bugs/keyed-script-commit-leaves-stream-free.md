# A keyed script's failed `COMMIT` left its stream free

A model found this, by comparing random streams with SQLite.

**How it showed.** After `BEGIN` and a script that ended in a failing `COMMIT`, the stream was in autocommit if the request had a key. A client that sent the script's statements again would have committed them alone.

**Cause.** A script's client isn't told which step failed, and only the path without a key knew that.

**Fix.** Both ask one function, in `held.go`, which goes by what the client was shown. No other file holds a stream.

**Cost.** None.

**Test.** `TestAKeyedScriptWhoseCommitFailsLeavesItsStreamHeld`. `TestRandomStreamsMatchSQLite` compares replies and rows on each kind of URL and device.
