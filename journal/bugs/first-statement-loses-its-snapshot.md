# A transaction that had shown nothing failed with `snapshot_expired`

`strandlab faults` found it twice, with seed 73002 (`drop-copy` on the mobile profile). A model traced it from the record.

**How it showed.** A phone dropped its copy, or began to fetch one, and a transaction's first request failed with "begin again".

**Cause.** After a drop, only `Begin` and `Update` began again by themselves, and not a statement that came between `Begin` and the first answer. After a fetch, the first statement waited for the copy, and hid why that failed.

The first fix left the fault there, and two guesses at why were wrong. One was that a request's second statement had failed. No record had shown that, so the check does not allow it.
Printing each such error found the true causes. Naming the snapshot counted as showing it, and the HTTP interface asks for that name before every statement. And `Update` began again only once, though it can span two drops.

**Fix.** A transaction that has given out no result or description begins again after a drop, and `Update` does after each. After a fetch it returns the wait's own error, such as `catching_up`.

**Cost.** None.

**Tests.** `TestATransactionThatHasShownNothingOutlastsItsCopy`, `TestAnUpdateBeginsAgainAfterEachDrop` and `TestAFirstStatementThatWaitsInVainForANewCopySaysSo`.

## Three more, in runs of 30 minutes

Seed 290101 had two such failures and 290102 had one, all during `drop-copy`. Nothing was lost, and "begin again" was true advice. The records don't say which statement failed, so each cause was reproduced apart, and matched by its timing.

**The reason for not beginning again was hidden** (290102, through `database/sql`, whose deadline probably passed while the strand reopened). If the second `Begin` failed, the statement gave the first error and not that one. It also began again only once. Both are fixed, and `TestAFirstStatementThatCannotBeginAgainSaysWhy` shows the former.

**A request's second statement can wait in line** (290101). The gap between two statements of one request had seemed too short for a drop. But under contention a transaction may line up at its second statement, and wait there for a second.
On the virtual clock, nine workers read twice and wrote, across 60 drops. There were 56 such failures, all at the second statement of a fresh transaction, and none at a first statement or from `Update`.
The manual allows this, since the reply has the first statement's rows. But the lab's client threw those away beside an error, so the check took the transaction to have shown nothing.
The record now says that a statement had a result, and the check excuses only that, with this message, during a drop. The alternative, which we didn't build, is for the node to run a first request's statements again together.

Later runs, at `--rate 300` with every kind of fault allowed:

| Commit | Seed | Minutes | Operations | Commits | Faults | Breaches |
|---|--:|--:|--:|--:|--:|--:|
| d9c7aceb, before the fix | 300101 | 30 | 763,586 | 249,557 | 899 | 0 |
| d8fecb22 | 300201 | 30 | 733,617 | 228,998 | 861 | 0 |
| d8fecb22 | 300202 | 30 | 535,054 | 179,750 | 626 | 7 |
| 9871894e | 300301 | 6 | 187,745 | 82,223 | 168 | 0 |
| 9871894e | 300302 | 6 | 182,245 | 79,864 | 198 | 0 |

Seed 300202 failed for [another reason](../restarts.md#a-kill-before-the-first-mark), an outage at 22 minutes, and ended early. It lost nothing. The runs of 6 minutes drew no rollback or pool.
