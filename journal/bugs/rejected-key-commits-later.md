# A key that was cancelled or had expired committed later

Found by a model, in the part `offline`.

**How it showed.** A queued payment was cancelled, and shown as rejected. Its repeat under the same key paid.

**Cause.** Both verdicts returned before the key was stored.

**Fix.** Both are the key's outcome. A write that damage or a removal ended leaves its key free, since nobody gave it up.

**Cost.** Paying after all takes a new key.

**Tests.** `TestEveryEndingKeepsToItsKeysOneOutcome`.
