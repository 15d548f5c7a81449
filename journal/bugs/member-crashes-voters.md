# One message from a read-only member crashed every voter

A model found this, in the part `network`.

**How it showed.** A call for the log's end at index 2^64-1 ended each node that it was sent to, with a slice out of range.

**Cause.** `Log.Term` asks for the entries from `index` to `index+1`. The sum wrapped to 0 and passed the check of the upper bound.

**Fix.** A range whose ends are the wrong way round is unavailable. The report also offered to turn a panic in a served call into a failure. That was left out: it would hide the next such bug, and go on with whatever the call had half changed. Instead a seeded test fills every kind of message, by reflection, with extreme values, so new fields are covered as they are added. It found this crash on the old code, and no other.

**Cost.** Nothing.

**Test.** `TestWellFormedMessagesWithExtremeFieldsDoNoHarm` in `node`, and `TestTheLastPossibleIndexIsUnavailable` in `replica`.
