# A node that starts on a full thin volume may never finish starting

A model found this, in the part `voters`.

**How it showed.** It had no API and no stale reads until the volume's pool had room.

**Cause.** By reading: the start's probe lands on blocks that the pool has already given, and passes. Pebble is then opened for writing, and its writes wait for room without end.

**Fix.** None yet.

**Test.** `known-issues/voters/start-hangs-while-syncs-fail.py`.
