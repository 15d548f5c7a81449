# The route for exports gave out the private tables

A model found this, in the part `review-a`.

**How it showed.** `GET S/pages` sent a file in which `sqlite3` read the discovery keys, and the results of other members' keyed writes. A program that has only the token could not get those before. An export that was killed left them in its partial file too.

**Cause.** The command line dropped the private tables, after the node had sent them.

**Fix.** The node walks their b-trees, and sends each root as an empty leaf and the other pages as zeros on the free list. Dropping them in SQL would take memory or disk of their size, and an export must work on a full disk.

**Cost.** The private tables are read once before the first byte is sent.

**Test.** `TestPublicPagesAreASoundDatabaseWithNothingPrivate` and `TestPagesHoldNothingOfThePrivateTables`.
