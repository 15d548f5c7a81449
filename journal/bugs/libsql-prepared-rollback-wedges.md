# An ORM on the `libsql` package never worked again after its node restarted

A model found it, testing the clients with Kysely.

**How it showed.** The node restarted during a transaction. Every later call on that connection gave `STREAM_EXPIRED`.

**Cause.** [The ways out of an expired baton](libsql-stuck-after-restart.md) are a `ROLLBACK` and a `BEGIN`. An ORM prepares those, which first sends a `describe`, and that was refused.

**Fix.** Such a `describe` is answered, with the same baton. It runs nothing, so the rest of the lost transaction still fails. This costs nothing.

**Test.** `TestTheNativeClientCanPrepareItsWayOutOfAnExpiredBaton`. Six ORMs and drivers were also run for 100 s, twice, while nodes were killed and paused. None was stuck, and no transaction committed in part.
