# The repeat of a withdrawn request denied its commit

Found by a model, in the part `review-b`.

**How it showed.** A script ended one transaction without a write, and paid in the next. After its key was withdrawn, its repeat failed with "it will never commit", though it had.

**Cause.** A withdrawal closes the places that no commit has used. The first transaction asked after its places as it ended, was given that rejection, and stopped the script short of the payment.

**Fix.** Closed places reject only what would commit in them. A key that was withdrawn with no outcome still rejects everything.

**Cost.** None.

**Test.** `TestAWithdrawalFailsNoTransactionOfARepeatThatCommitsNothing`.
