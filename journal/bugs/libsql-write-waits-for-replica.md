# A prepared write waited for the replica

A model found it, testing the clients and connectors (`clients`).

**How it showed.** While a device caught up, `db.prepare("INSERT …").run()` of the `libsql` package failed as `catching_up`.

**Cause.** `prepare` has the statement described, which waited for a fresh local snapshot.

**Fix.** Outside a transaction, a write is described on a storage member.

**Cost.** That member compiles it, and the round trip is the same.

**Test.** `TestAWriteIsDescribedByTheLatestSchema` has a write described while no snapshot of the replica can be had. On a link of 16 Mbit/s with 50 MB to catch up, the real client's write now commits in 0.3 s.
