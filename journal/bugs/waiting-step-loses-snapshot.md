# A statement that waited for its turn lost its snapshot

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Beside two remote reads of 2 s, a transaction got `snapshot_expired`. A model that tested the core found the same (`remote_session_lost_while_waiting`).

**Cause.** The voter promised only once the statement ran.

**Fix.** A step of an open session is promised while it waits, and waits up to 8 s, which outlasts the reads before it. Other calls stay silent as they wait, since another voter can serve them.

**Cost.** Such a step is refused after 8 s, not 3 s.

**Test.** `TestAStepThatWaitsForItsTurnIsPromisedAndServed`.
