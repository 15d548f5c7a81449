# A keyed repeat on the replica doesn't get its first row id

A model found it by reading, and a test then showed it. It is open.

**How it shows.** A keyed transaction's last statements come with its `COMMIT`, and have `RETURNING` or an automatic row id. If it first ran on the replica, its repeat is `invalid`. That names the commit's position, and nothing commits twice.

**Cause.** The replica's answers are in the key's digest, and the leader keeps none of them. The repeat's are those of another row.

**The attempt** sent those statements open, as from a storage member, so that the leader kept their results. The repeat then got them. But a debit whose balance had been spent meanwhile was rejected, where it had conflicted,
and that became the key's outcome: after a top-up the payment was still refused. That is worse than the fault, so it was undone.

What is left to try is for the device to send those answers beside its record, for the leader to keep under the digest of the open form.

**Test.** `TestAKeyedRepeatOnTheReplicaGetsTheFirstRowID`, which is expected to fail.

**Closed since,** by making [a request one program](../one-request-one-program.md), which lists the tests.
