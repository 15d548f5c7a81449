# A transaction that reads the catalog's row ids conflicts between releases

A model found this, in the part `upgrade`.

**How it showed.** With a device of one release and a leader of the other, a transaction that read `SELECT rowid, … FROM sqlite_schema` and wrote got `conflict` at every try. Forty other shapes agreed.

**Cause.** The leader replays a transaction and compares what it showed. This release [hides the system's tables from that query](schema-by-rowid-lists-system-tables.md), and adds one for lost counters.

**Fix.** None yet. It commits nothing wrong, and ends once both are upgraded. Declaring a change of the requests would refuse every interactive transaction between the releases, which is worse.

**Test.** `known-issues/upgrade/mixed-releases-always-conflict.py` is expected to fail.
