# A second restore forgets which member a phone first was

A model found this, in the part `end-fixes`.

**How it showed.** After two recoveries, each with a restore of a newer export, a phone's repeat under its first key paid again.

**Cause.** `noteLostOwners` keeps one former member for each device, and the second restore overwrites the first.

**Fix.** None yet. It would have to keep each, for a key's life.

**Cost.** None so far.

**Test.** `known-issues/recovery/second-restore-forgets-a-phones-first-member.py` is expected to fail.
