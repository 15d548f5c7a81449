# A host that joins a recovery doesn't save its log's last commits

A model found this, in the part `host-fixes`.

**How it showed.** The hosts crashed just after a payment, and an admin recovered without them. One returned, and its operator ran `join`, as `hosts add` advised. No `abandoned-*` file had the payment.

**Cause.** By reading: `FollowAsHost` counts all that the log holds, but `moveExclusively` only what the host knows to be committed.

**Fix.** None yet. A voter's move should judge and save the state after its whole log, which `Replica.Draft` gives.

**Test.** `known-issues/host-fixes/joined-host-saves-no-abandoned-file.py`.
