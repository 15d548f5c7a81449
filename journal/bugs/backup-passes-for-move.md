# An only voter's backup passed for a move

A model found this by reading, and a Go test then showed it.

**How it showed.** An only voter was stopped in good order and backed up. It went on to commit while one relay was away. The backup was then restored while only that relay was up. It voted, and a fresh read lacked the commit.

**Cause.** One relay's mark was taken as the word of all.

**What nobody can tell apart.** In both histories the copy has the same folder, the first relay shows the mark of the stop, and the second is silent.

| Harmless | Loses a commit |
|---|---|
| The folder is moved, and the second relay is down | The original runs on while the first relay is down. The backup is restored, and the second relay is down |

**Fix.** The copy refuses both until every relay has answered, and `status` says so. A majority of the relays would not do, since a voter commits with any one of them. Until then a copy that hasn't voted files no mark either, so that the original can still come back.

**Cost.** A moved only voter waits for every relay of the strands that it stores. If one is gone for good, and still listed, it needs `recover`. Work that no relay heard of, or whose marks the relays have lost, still goes unnoticed: see [disk-states.md](../disk-states.md#what-nobody-can-tell-apart).

**Test.** `TestAnOnlyVotersBackupWaitsForTheRelayThatSawItsLaterWork`.
