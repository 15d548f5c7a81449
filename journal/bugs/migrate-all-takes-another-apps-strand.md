# `migrate --all` migrated another application's strand

A model found this, in the part `connectors`.

**How it showed.** One person had founded a wallet's strand and a chat's. The chat got the wallet's second file, and its own second never ran.

**Cause.** Other applications' strands were passed over only because they refused, which an admin's don't.

**Fix.** A strand that names a key is passed over unless that has signed one of the files. It can still be migrated by name. One that names no key says nothing of whose it is, and is migrated as before.

**Cost.** One more fresh read for each strand.

**Test.** `TestMigratingAllPassesOverAnotherApplicationsStrand`. `TestMigratingAllPassesOverAnotherApplicationsStrandThatNamesNoKey` is expected to fail.
