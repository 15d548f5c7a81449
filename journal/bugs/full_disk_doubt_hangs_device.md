# On a full disk the outbox cut its device off

A model found this, in the part `core`. The part `offline` found it too (`full-phone-hangs`).

**How it showed.** On a device that had started with no room, a late answer, a dismissal or a queued write's verdict never returned. `status`, `Suspend` and `SyncOnce` then hung, and every later write was `no_quorum`.

**Cause.** The outbox had one lock, and held it while a commit waited for room. The strand's inbox took that lock whenever it heard from the leader.

**Fix.** What the inbox, `status` and `Await` need is now atomic, or under a lock that is never held across a write. A change first asks whether the store takes writes, and is `disk_full` if not. The sender waits for room outside any lock. A doubt that can't be recorded stays in memory until it can. See [waiting-for-the-disk.md](../waiting-for-the-disk.md).

**Cost.** A goroutine for each change to the outbox. On a full disk one message of queued writes is sent, and the rest wait until its verdicts can be recorded.

**Test.** `TestAnOutboxOnAFullDiskHoldsNothingUp` in `node`.
