# After damage, a lost write got another's verdict

Found by a model, in the part `offline`.

**How it showed.** A flipped bit took the outbox's newest entry. The next write took its ordinal, and the lost id was then "committed".

**Cause.** The indexes are in other blocks than the entries, and were followed without a check.

**Fix.** A look-up compares the id or key. The index of ids keeps a trace of each write, and on opening the entries and indexes are rebuilt from each other. A lost write is listed by its id, and goes to the leader as a cancellation that leaves its key free. So it is shown as committed if it had, and otherwise as taken by damage.

**Cost.** Opening an outbox reads its indexes too, and each id's record is about 20 bytes and a key longer. Earlier releases read it as before.

**Tests.** `TestAnIDNamesOneWriteWhateverDamageTakes`.
