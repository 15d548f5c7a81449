# A replica that a rolled-back strand had overtaken lost its commits without a word

A model found it, testing the operator's tools (`operator`). **It is open.**

**How it shows.** An only voter goes back to a snapshot unnoticed, while a phone that holds later commits sleeps, and then writes 40 MB. The phone catches up by copying pages. It saves no `abandoned-*` file, and its outbox says "committed" of a write that is nowhere.

**Cause.** A replica finds that it has diverged by a checksum at an index that it reaches, or by being ahead. A copy leaps over every such index.

**Why it is open.** The donor would have to vouch for the replica's old head, so voters would keep checksums for longer than their logs, in a new format. That was not built.
Nor was asking again about every verdict after each copy. It would mend only the outbox, and would show settled writes as queued on every phone that returns from a long sleep.

**Test.** `TestAReplicaThatARolledBackStrandHasOvertakenSavesItsCommits`, which is expected to fail.
