# A Hrana transaction conflicted on rows that it was never sent

A model found it, testing the clients and connectors (`clients`).

**How it showed.** An `UPDATE … RETURNING` with `want_rows: false` conflicted when the value changed, though the client never saw it.

**Cause.** The rows were dropped after their digest had been recorded.

**Fix.** Such a step has a state of its own, in which the leader checks that it succeeds and what was taken of its count, but not its rows. It keeps its digest, so a leader of the second release validates it as before, and a key's digest is unchanged.

**Cost.** Two more states in the program format. Inside a transaction such a step's result has no columns, since those are no longer validated.

**Test.** `TestOnlyRowsThatWereSentAreValidated`.
