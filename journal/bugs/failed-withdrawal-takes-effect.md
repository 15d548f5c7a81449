# A withdrawal that had failed took its key

A model found this, in the parts `connectors` and `ledger`.

**How it showed.** The answer to a withdrawal was lost, and its caller got `no_quorum`, which is final. The payment that it then sent under the key was rejected as withdrawn (also `failed-withdrawal-takes-the-key`).

**Cause.** A withdrawal stays out of the outbox, and the same flag turned its doubt into a refusal.

**Fix.** It gives `unknown_outcome` with no id, and is settled by repeating it. An entry in the outbox was the other choice, but that could only cancel the attempt, and the caller would still have to repeat it.

**Cost.** None.

**Test.** `TestAWithdrawalWhoseAnswerIsLostIsInDoubt`.
