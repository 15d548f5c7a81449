# A command in a copy of a folder acted on the original node

A model found this, in the part `backups`.

**How it showed.** A folder was copied after a crash. `restore --data COPY`, meant as a rehearsal, undid a real payment.

**Cause.** The copy has the same `api.address` and token, and something listened there.

**Fix.** A command gives `no_node` if it can take the folder's lock. It tries that once, and only when the address answers, so that it doesn't keep a node from starting. Asking the node for its folder would fail across containers, and with a node that has yet to be upgraded.

A model then got past it twice, in the part `browser-fixes`. A read-only snapshot's lock can't be taken, so it is now only looked at. A node that is starting in the copy holds the lock, so it now withdraws the old address first.

**Cost.** None. A program that reads `api.address` by itself still reaches the original.

**Test.** `TestACommandInACopyOfAFolderDoesNotReachTheOriginal`.
