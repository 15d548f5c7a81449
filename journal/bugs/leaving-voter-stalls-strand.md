# A leaving voter that was elected again stalled all commits

A model found it, checking a record of clients' requests (`record`), and another showed it again (`core`).

**How it showed.** A leader's storage was taken away, and its heir was cut off just as it proposed the removal. If the leaver won the election, nothing committed for 6 to 9 s after the network was whole.

**Cause.** It committed its own removal, at which Raft steps down in silence. Its node was still heard, so the followers waited out four unanswered questions.

**Fix.** A follower that applies its leader's removal gives that leader up at once. The first guess was to have the leader say so, as it does when it steps down otherwise. But a device with no seat is no longer heeded, and its word could overtake the news of the commit.

**Cost.** None.

**Test.** `TestALeaderThatCommitsItsOwnRemovalIsReplacedAtOnce`.
