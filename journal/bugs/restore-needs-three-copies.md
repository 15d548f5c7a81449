# An import or restore needed disk for three copies, where the manual says two

A model found this, in the part `backups`.

**How it showed.** With room for two and a half, `create --from`, `restore FILE` and `restore --at` all gave `disk_full`.

**Cause.** The upload, or the export of the earlier position, stayed until the command ended. So did the copy of the present state, while the restore was committing.

**Fix.** A file in the node's own temporary folders is deleted once it has been imported, and the copy of the present state once the restore has been worked out.

**Cost.** None.

**Test.** `TestARestoreKeepsOneCopyOfAFileThatIsTheNodesOwn`.
