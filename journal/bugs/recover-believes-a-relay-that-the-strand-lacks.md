# `recover` believed a relay that the strand didn't list

A model found this, in the part `operate`.

**How it showed.** A strand's only relay died, and its hosts ran on. The admin gave her device a new relay, which said that they were not there. `recover` went on without them, and dropped a confirmed payment.

**Cause.** Any working relay's denial made a peer offline, a hint's and the node's own too.

**Fix.** A voter counts as gone only while one of the strand's listed relays works.

Cost: if those are all dead, `recover` takes 75 s and needs `--lost`.

**Test.** `TestARelayThatTheStrandLacksCannotSayThatAVoterIsGone`.
