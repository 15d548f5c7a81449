# `export` said "Wrote", and left no backup

A model found this, in the part `operator`.

**How it showed.** Under the packaged unit, an export to /tmp went to the service's private folder, which systemd deletes. `restore` and `create --from` read from there too.

**Cause.** The command sent a path, and the node opened it.

**Fix.** The command opens the file, and the contents travel. An export is sent as pages and finished by the command, so that it still works when the node's disk is full. A database with a log beside it is first copied whole, and a file that changes while it is read is refused.

Dropping `PrivateTmp` would have left `ProtectHome`, containers, and a command run by another user than the node's. An export to a symbolic link also replaced the link, and now replaces its target.

**Cost.** An import needs room on the node's disk for one more copy of the file. These commands need a node of their own release.

**Test.** `TestFilesAreThoseThatTheClientSees`, `TestAnExportToALinkReplacesItsTarget` and `TestAnInputHasWhatItsLogHolds`.
