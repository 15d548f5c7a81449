# A repeated `Update` declined a payment that had gone through

Found by a model, in the part `clients`.

**How it showed.** The first call paid 80 of 100. Its repeat saw 20, and returned "insufficient funds".

**Cause.** A key travelled only with a write.

**Fix.** A keyed transaction that ends without writing asks for its key's outcome, after its reads, and fails with `invalid` if there is one. The question leaves the key free.

Callers of `Begin` often drop the error of `Rollback`, and libSQL's clients that of `close`. So a rejected statement asks too, unless it is a duplicate, which callers expect and go on from.

**Cost.** A round trip for each of those, which needs a majority. The repeat of a keyed `Begin` that went on after a failed `require` or `CHECK` now gets `invalid`, with the commit's position.

**Tests.** `TestEveryEndingKeepsToItsKeysOneOutcome`.
