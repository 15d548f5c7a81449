# An upgrade cut a keyed request after a rejection or an interactive transaction

A model found it by reading, and a test then showed it.

**How it showed.** The rest of the request was `invalid` for good.

**Cause.** A write [runs if its attempt's earlier transactions account for the key's rows](upgrade-cuts-keyed-request.md), and only one-shot commits were counted.

**Fix.** An interactive transaction that commits writes counts too. A rejection's row needs only an earlier number, since nothing of it could commit twice.

**Cost.** None.

**Tests.** `TestARequestGoesOnUnderAnUpgradedLeaderAfterARejection` and `TestARequestGoesOnUnderAnUpgradedLeaderAfterAnInteractiveTransaction`.
