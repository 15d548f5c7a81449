# A repeat that was queued before the upgrade can pay twice

A model found this, in the part `mixed`. It is open.

**How it showed.** A phone queued a repeat offline, near the end of its key's life. The old leader dropped the key when it expired, and was then upgraded. The repeat had waited under half a life, and ran again.

**Cause.** Level 3 keeps a key for a second life, and so lets a keyed write wait for fifteen sixteenths of one. Level 2 kept none past its expiry, so for what it has dropped that doesn't hold. The repeat must follow its first attempt by over a sixteenth of a life, which is about two days by default, or the limit on waiting rejects it.

**Options.** None was built. Once the key has been dropped, the strand and the message are the same as for a first attempt, so whatever stops the repeat stops that too.

| Option | Against it |
|---|---|
| Reject every keyed write that was queued before the strand rose | In any strand older than a key's life, an upgrade would reject every payment that a phone had queued under a key of its own. Whoever made those again would pay twice in just the same cases |
| Do so only if the key's page may have dropped one since | A page that is in use is packed again every few hundred keys, so that is nearly always |

**Cost.** None.

**Test.** `TestARepeatThatWasQueuedBeforeTheUpgradePaysOnceThoughItsKeyHasExpired` is expected to fail.
