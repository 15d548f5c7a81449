# A script committed under a withdrawn key

Found by a model, in the part `clients`.

**How it showed.** A delayed script came after its key had been withdrawn. It paid, and a second withdrawal still said that nothing had.

**Cause.** The node took the key's rejection for a failed statement, and ran the script in steps under numbered keys, which a withdrawal never touched. Any request's second write got through likewise.

**Fix.** The leader files every part under the request's key. A withdrawal gives the last commit among them, and leaves a row that closes the places which none has used.

**Cost.** One more row for the withdrawal of a key that has an outcome.

**Tests.** `TestEachWriteOfARequestCommitsOnceAndAWithdrawalEndsThemAll`, `TestAScriptThatFailsKeepsItsStartOnce`, `TestEveryEndingKeepsToItsKeysOneOutcome`.
