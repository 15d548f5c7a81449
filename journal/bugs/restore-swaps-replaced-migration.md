# After a restore forwards, `migrate` took one migration for another

A model found this, in the part `apps`.

**How it showed.** A bad migration was restored away and replaced. After a restore of an export that had the bad one, `migrate` said that the good one had been applied, and refused the true folder.

**Cause.** The count is in the tables, and the last migration's number in the roster, which a restore left alone.

**Fix.** The roster lists the last 64 changes of that number with their positions. A restore brings back the one at the position that its file claims, which a dump of an export does too. That needs nothing new in the file, so it serves `restore --at` and older exports. A file that claims no position changes nothing.

**Cost.** Up to 64 more entries in the roster.

**Test.** `TestARestoreBringsBackWhichMigrationItsFileHad`.
