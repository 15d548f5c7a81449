# A `?` could not follow a named parameter

A model found it by reading, and a test repeated it.

**How it showed.** `SELECT :b, ?` with `sql.Named` and one more argument said that parameter 2 had none.

**Cause.** The first numbered argument went to `:b`.

**Fix.** If that leaves a parameter without an argument, the numbered ones go to the bare parameters in order. Whatever worked before binds as it did.

**Cost.** None.

**Test.** `TestABareParameterMayFollowANamedOne`.
