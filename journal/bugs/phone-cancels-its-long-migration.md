# A phone cancelled every migration that took over 30 s

A model found this, in the part `connectors`.

**How it showed.** Each `Migrate` cost the leader 30 s, and ended as rejected.

**Cause.** It had the usual time limit, and settling its doubt cancelled it.

**Fix.** Migrating has at least 5 minutes, also through `Call`. If several files need more, the next call goes on.

**Cost.** The call may block for longer.

**Test.** `TestAMigrationMayOutlastTheUsualTimeout`.
