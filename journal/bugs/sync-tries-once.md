# `SyncOnce` sat idle beside a write that could have committed

A model found it, testing the clients.

**How it showed.** A queued write had often been refused for a full disk. The disk was freed just as `SyncOnce` began, and that timed out after 30 s with nothing sent.

**Cause.** It tried once. The pause after that refusal counted all the earlier ones, up to a minute.

**Fix.** The pause is at most the time since the sync began, or 3 s if that is more. Six phones of six then synced in 3 s. A flat 3 s would have a leader run a write that it lacks the memory for over and over.

**Cost.** Up to five more tries for each sync, while a write is refused. A refusal that ends late in a sync can still outlast it. `Await` alone hastens nothing.

**Test.** `TestADrainDoesNotWaitOutThePauseOfEarlierRefusals`.
