# An export to a link that led nowhere replaced the link

A model found this, in the part `review-a`.

**How it showed.** With a link to a file on the backup disk that didn't exist yet, `export` said "Wrote". The file was where the link had been, and the backup disk had nothing.

**Cause.** Only a link that could be resolved was followed.

**Fix.** Such a link is refused, with its target in the message. Following it could write under the mount point of a disk that isn't mounted.

The same review saw that each upload of a database in WAL mode left two files in the node's folder until a restart. An upload now has a folder of its own.

**Cost.** The first export through a new link must name the target.

**Test.** `TestAnExportToALinkThatLeadsNowhereIsRefused` and `TestAnUploadLeavesNothingBehind`.
