# A schema could pass its limit by growing shorter

A model found this, in the part `apps`.

**How it showed.** A member traded long comments for dense views, until no statement could run.

**Cause.** The limit on the schema's memory excused any commit that didn't lengthen the definitions' text, for the sake of schemas that were over it already. Text and memory are unrelated.

**Fix.** Over the limit, only a commit that adds no definition and no sample is excused. Comparing memory was passed over, since that differs between connections.

**Cost.** An earlier release's schema that is over the limit must be brought under it by dropping, before anything is altered.

**Test.** `TestShorterDefinitionsExcuseNoLargerSchema`.
