# `unknown_outcome` said "nothing was committed"

Found by a model, in the part `record`.

**How it showed.** `Strandline-Timeout` ran out while a write was on its way. The answer's code was right, and its text denied the commit.

**Cause.** The timeout's error made that claim, and a doubt quotes its cause.

**Fix.** An error that can be quoted claims nothing. Every such message was read. The command line's hints said "Nothing was changed" of commands with several commits, and no longer do. Any error of a keyed write that is no verdict now says that an earlier attempt may have committed, as only `no_quorum` did.

**Cost.** None.

**Tests.** `TestNoErrorDeniesACommitThatItCannotRuleOut`, `TestAKeyedAttemptThatReachesNobodySpeaksOnlyForItself`.
