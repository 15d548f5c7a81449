# A former member's key swallowed the next member's queued payment

A model found this, in the parts `connectors` and `ledger`.

**How it showed.** Ada queued her dues under a key, and left. Bob joined on her device, and queued his under the same key. He was given her id and `committed`, and paid nothing (also `new-member-gets-old-members-verdict`). Likewise, the rejection of a write that was queued during a failed join answered for its key for ever (`failed-join-keeps-the-key`).

**Cause.** The outbox let an entry of an earlier membership answer for its key, unless its verdict was `removed`.

**Fix.** No such entry answers. The repeat is queued, and the leader gives it the present member's outcome, if there is one. Comparing the two members was the other choice, but a device that is still joining doesn't know its own.

**Cost.** On a device that has returned as the same member, a repeat has a new id, and needs the network for its verdict.

**Test.** `TestAFormerMembersKeyIsFreeForTheNextOnItsDevice` and `TestAnEntryAnswersForItsKeyOnlyWhileTheStrandWould`.
