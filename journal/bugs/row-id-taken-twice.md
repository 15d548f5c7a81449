# Update was "malformed" if it asked for a row id twice

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A function that called `LastInsertID` in a loop failed with `ErrSQL`, on a device that had just woken.

**Cause.** Encoding a record compacted its list of takings in place, which zeroed the tail. After waking, a record is encoded twice.

**Fix.** Encoding works on a copy, and an id is recorded only when it is first taken.

**Cost.** None.

**Test.** `TestAProgramCanBeMadeTwiceAfterAnIDWasTakenTwice`.
