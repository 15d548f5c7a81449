# A node whose path was not UTF-8 panicked after a recovery

Found by a model that read the code for false assumptions (`review`).

**How it showed.** A node in `j\xfcrgen/` worked until it had to abandon a commit. Then it panicked, and again at every start.

**Cause.** The path of the saved copy went into a protobuf string, which must be UTF-8. A path is any bytes.

**Fix.** It is cleaned first. The field only says that there is a copy: the files are found by listing the folder, so their real names are used.

**Cost.** None.

**Test.** `TestAHistoryIsAbandonedInAFolderWhoseNameIsNotUTF8`.
