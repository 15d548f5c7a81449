# Restoring a dump made every migration run again

A model found this, in the part `user`.

**How it showed.** A backup was kept as `sqlite3`'s dump of an export. After it was restored, `migrate` applied each file again, and a price of 600 became 60,000.

**Cause.** The count of migrations is in the file's header, which a dump leaves out, and the restore wrote 0 beside the migrated rows.

**Fix.** An export repeats its `user_version` and `application_id` in `strand_export`, and a script that doesn't set them gets them from there, at `create --from` too. If nothing gives the count, and the strand's isn't 0, `restore` refuses and says which line to add. Keeping the strand's count would skip the migrations that an older dump lacks.

**Cost.** Such a script needs one more line. `create --from` has no count to compare with, so it asks that of every dump of an export that lacks one.

**Test.** `TestADumpKeepsTheCountOfMigrationsOrIsRefused`.
