# One key, one outcome

Only a commit used to ask for its key's outcome. Eight bugs came of that, and of how a request's writes were numbered.

## The rule

A key is free until its first outcome, which it keeps. Every ending asks for that, and only some make one.

| Ending | If the key is free |
|---|---|
| A commit or a rejection | It becomes the outcome |
| A cancellation, an expiry or a withdrawal | It becomes a rejection |
| A decline, a rollback, a doubt, damage or a removal | It stays free |

A decline could have been an outcome too. But an application that says "insufficient funds" and retries after a top-up would be locked out, and a rollback that a timeout caused would end the payment for good.

A question is a cancellation of a fresh id. A message with only a key would have been simpler, but an older leader takes that for a withdrawal. It answers a cancellation with "never", which is what it knew before.

## Many writes under one key

| Option | Why not, or why |
|---|---|
| Number writes as they run | The bug |
| Number each write by its place in the text | A transaction holds many. If a repeat groups them otherwise, as when a script falls back to steps, some get unused keys |
| Keep a list for each key, and match by digest from a cursor | It would have covered the earlier releases for nothing. But a write in doubt leaves the cursor unknown, and two attempts can commit in another order |
| **A transaction uses up a range of places** | Kept. No statement can commit twice, whatever runs around it. A write from Go, JSON or the outbox spans them all, so it meets any request's |

Rows of the earlier releases have no places, and their two numberings differ. They are matched by digest, and a write that matches none doesn't run.
Each part also leaves a row under its old number, since an older voter may lead next during an upgrade.

## Ages

A repeat may be queued at the end of its key's life, and then wait. The leader must still know the key when it arrives, and yet treat a write that is made after that life as new.

| Option | Why not, or why |
|---|---|
| Tell users to queue a repeat within a sixteenth of the life | A caveat. Nothing enforced it |
| Date a repeat by its device's doubt | The first attempt may be another device's, or an HTTP request whose answer was lost |
| Split the life between the two | It halves both of the times that were promised |
| **Keep a key for a second life, and judge each write by when it was made** | Kept. A key is dropped at T only if it expired before T less the patience, and a write that was made before that has waited too long. It doubles the room for keys |

One case is open. An earlier release dated a queued write only by its device's clock. If that was fast by over a key's life and is put right, and the write waits for two lives, it passes for a young one.
Dating it by its replica's last commit would reject the new writes of every idle strand at the upgrade, and a device with no copy has no such date. The leader could date it by the position that it was queued after, if a key from before that is still in its first life. But keys are stored by name, so that takes a scan or a new record, and it too would reject new writes where keys are rare. Neither was built. `TestAnEarlierReleasesRepeatPaysOnceThoughItsClockWasFast` is expected to fail.

A key's digest has [64 bits](bugs/half-a-digest-passes-for-a-repeat.md), so one misuse in 10¹⁹ passes for a repeat. Only the whole transaction, of up to 32 MiB, could make that never: any shorter record is the same for two transactions. The write that is mistaken doesn't run, and is told the outcome of its own member's key.

## Wrong guesses

- With exact ranges, the repeat in the first report no longer paid twice, but it did give the bonus that its first attempt had skipped. A transaction now also spans what was skipped just before it.
- That made a skipped write with the same statements match its neighbour's row, and so "succeed". A match now needs the same last place.
- The model test then found that a read transaction in front of a write left its place free for another request under the key. It counts as skipped.
- A repeat can skip a payment because its guard sees that payment. Nothing ran, so nothing asked. Skipped writes now ask.
