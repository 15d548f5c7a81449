# A slow live query that lost its name ran without rest

A model found this, in the part `devices`.

**How it showed.** After `forget(name)` of a query of a second that was still watched, its storage device spent 95% of a core on an idle strand.

**Cause.** A slow query that isn't kept sits a round out, so that its watcher can move it to the slow lane. A watcher with a name never moves it, and the round after such a one is not held. A blocked listener or a full lane did the same.

**Fix.** It sits out once, and then stays where it is. That costs nothing.

**Test.** `TestASlowQueryThatNobodyMovesSitsOutOnce`.
