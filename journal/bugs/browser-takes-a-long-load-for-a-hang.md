# A browser whose records took over 15 s to load could never start

A model found this by reading, in the part `devices`.

**How it showed.** With a store that was made slow, every call gave `overloaded`, and each began the load again. A large outbox on a slow phone would do the same, and could then never be sent.

**Cause.** The limit for a store that hangs covered the whole load.

**Fix.** It counts from the last record that was read, and counts seconds in which the worker ran.

**Cost.** A store that is slow but moving holds calls for as long as it takes.

**Test.** In `web/test/mishaps.test.ts`: "a store that takes long to load…" and "a store that hangs as it opens…".
