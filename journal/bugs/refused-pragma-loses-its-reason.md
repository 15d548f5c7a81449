# The `libsql` package couldn't read why its pragma was refused

A model found it, reviewing the fixes to SQL (`rsql`).

**How it showed.** `db.pragma('foreign_keys = OFF')` threw "invalid type: map, expected a string", and not the advice.

**Cause.** The refusal failed the whole batch. In a cursor that is an entry of type `error`, which that client can't parse.

**Fix.** Each step gets the refusal.

**Cost.** None.

**Test.** `TestTheNativeClientIsRefusedASettingThatItWouldLose`, which now asks for a step's error.
