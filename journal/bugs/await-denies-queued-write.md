# Await said `not_found` of a queued write that then committed

A model found it, testing the clients.

**How it showed.** On a hung disk `Queue` gave `unknown_outcome` and an id. `Await` denied that id at once. When the disk answered, the write committed.

**Cause.** The id is given out before the entry is stored, and the store blocks if it needs a new log. `Await` looked only in the store.

**Fix.** The outbox remembers which id it is storing, and `Await` waits for that. This costs nothing.

**Test.** `TestAwaitDoesNotDenyAWriteThatAHungDiskIsStillTaking`.
