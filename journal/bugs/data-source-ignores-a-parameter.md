# A data source's unknown parameter was ignored

A model found this, in the part `embed`.

**How it showed.** By reading, and then in a test: `sql.Open` took `mode=ro` or `raed=stale` without a word, and gave a handle that writes and reads fresh.

**Cause.** It looked up the two names that it knows.

**Fix.** Any other name, or one that is given twice, is refused.

**Cost.** A program that passes such a parameter must drop it.

**Test.** `TestADataSourceWithAParameterThatWouldBeIgnoredIsRefused`.
