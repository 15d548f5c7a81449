# A repeat that was queued within its key's life paid twice

A model found this by reading the code of keys and the outbox.

**How it showed.** Keys lasted two hours. The repeat was queued after 100 minutes, and arrived 100 minutes later.

**Cause.** The key's life and the allowed wait were counted from different moments, and only a sentence in the manual kept them apart.

**Fix.** A key is [kept for a second life](../one-key-one-outcome.md#ages), which is as long as a write may wait.

**Cost.** Keys take twice the room, and their results stay on disk twice as long.

**Test.** `TestARepeatThatIsQueuedLateInItsKeysLifePaysOnce`.
