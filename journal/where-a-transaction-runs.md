# Where a transaction runs

Two promises meet on a device that is behind: its positions never go back, and stale reads work offline. [Running its payments on a voter](remote-transactions.md) showed it a state that its replica didn't have, and one of them had to give.

| Option | Why not, or why |
|---|---|
| Refuse stale reads until the replica has reached what was shown | A phone that pays and then loses its network can read nothing, for as long as it is offline |
| Label the later read | The position still goes back |
| Have the voter show the replica's old state | That is a stale transaction, which the device can run by itself |
| Fetch the pages that the transaction reads, and keep them | A stale read of anything else would mix two states |
| **Only when the caller asks** | A remote read already has that caveat, and the caller has chosen it |

So `Remote()` and `BEGIN IMMEDIATE` under `/remote/` may now write, and always run on a voter. We considered keeping the old rule behind that option, the replica if it is near and a voter if not. One option would then have had two behaviours, and which one a test met would depend on timing.

Less is lost than we expected. A batch never needed the replica. Go's `Update` starts on the old one, and used to be dropped unsent if it had read a value. It is now sent, and commits at once if what it read has not changed. Only a conflict makes it wait.

A verdict's position is not a read's. A batch commits at the head however far behind its device is, and the next stale read says that it lacks the device's own writes. Holding the acknowledgement until the replica had it would make every payment wait for a catch-up.

## Provisional reads stay

`/optimistic/` and `Chained()` can still show old or pending rows to a client that drops the error of `ROLLBACK`. All that they show is labelled, and validated however the transaction ends. No answer can reach a client that doesn't read it,
so the only fix is to remove the two, and nobody gets them by default. Go's `Update` checks the ending itself.
