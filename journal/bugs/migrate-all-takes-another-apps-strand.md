# `migrate --all` migrated another application's strand

A model found this, in the part `connectors`.

**How it showed.** One person had founded a wallet's strand and a chat's. The chat got the wallet's second file, and its own second never ran.

**Cause.** Other applications' strands were passed over only because they refused, which an admin's don't.

**Fix.** A strand that names a key is passed over unless that has signed one of the files. It can still be migrated by name. One that names no key keeps a digest of its last migration, which must be among the files. If it has none, the files must mention each of its tables, which is all that then shows whose it is.

**Cost.** One more fresh read for each strand. A strand with no key must be migrated by name once its last file has been edited, or if it began with tables that no file mentions.

**Test.** `TestMigratingAllPassesOverAnotherApplicationsStrand` and `TestMigratingAllPassesOverAnotherApplicationsStrandThatNamesNoKey`.
