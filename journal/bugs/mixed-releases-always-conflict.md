# A transaction that reads the catalog's row ids conflicts between releases

A model found this, in the part `upgrade`.

**How it showed.** With a device of one release and a leader of the other, a transaction that read `SELECT rowid, … FROM sqlite_schema` and wrote got `conflict` at every try. Forty other shapes agreed.

**Cause.** The leader replays a transaction and compares what it showed. This release [hides the system's tables from that query](schema-by-rowid-lists-system-tables.md), and adds one for lost counters.

**Fix.** A conflict at such a statement becomes `upgrade_required`, which no client retries, and leaves the key free. Whichever side has this release does that: the leader by the device's level, or the device by the strand's. Declaring a change of the requests would refuse every interactive transaction between the releases. To accept the other release's answer would need each to imitate the other.

**Cost.** Such a transaction still can't commit until both are upgraded. A true conflict at such a statement is not retried meanwhile. A device of this release whose transaction runs on one voter of this release, while an earlier one leads, still gets `conflict`, until the lead moves as the levels demand.

**Test.** `TestAConflictThatMixedReleasesWouldRepeatAsksForAnUpgrade`.

**Replaced** by [level 4's form](../levels.md#level-4s-form), which does refuse them all.
