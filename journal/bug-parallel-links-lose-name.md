# Links opened at once can cost a strand its name

A model found this, in the part `fixes`, while testing other fixes. It is open.

**How it showed.** An emptied device opened three links at once, and `club-3` came back with a suffix.

**Cause,** by reading. Another join held that name for the moment.

**Test.** `known-issues/fixes/parallel-links-lose-name.py`, which is expected to fail.
