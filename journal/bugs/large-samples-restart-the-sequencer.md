# Large samples made the sequencer start over without end

A model found this, in the part `apps`.

**How it showed.** A write of 288 MB to `sqlite_stat4` never got a verdict.

**Cause.** SQLite loads samples with the schema, and not when they are written. So the limit missed them, and the leader's next connection couldn't be opened.

**Fix.** If there are samples, the schema is loaded afresh before it is measured. That also catches an index that is created after its samples.

**Cost.** A change of schema loads it once more in a strand with samples. The strand's own `ANALYZE` stores none.

**Test.** `TestSamplesCountAsPartOfTheSchema`.
