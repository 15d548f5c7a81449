# Every command hung with a disk that hung for writes

A model found it, testing the operator's tools.

**How it showed.** With the data folder's file system frozen, `status` and `sql --stale` never ended, though the node answered over HTTP.

**Cause.** To tell a copied folder from one in use, each command tried to take its lock, which opens that file for writing.

**Fix.** It opens the file for reading, and asks who holds the lock. The process keeps a list of its own locks, since asking after one of those would release it.

**Cost.** None.

**Test.** `TestAskingWhetherAFolderIsIdleOpensNothingForWriting`.
