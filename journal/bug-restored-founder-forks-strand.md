# A founder's backup from before anyone had joined forked the strand

A model found it, testing the operator's tools (`operator`). **Part of it is open.**

**How it showed.** Three hosts stored the strand by then. The backup was restored while the relay was down, or had lost its marks. It voted alone, and acknowledged a second spending of a voucher.

**Cause.** A copy of an only voter needed no relay's word if the strand had no other device. It judged that by its own old roster.

**Fix.** That now holds only if its roster lists no relay either, without which nobody can be invited.

**Cost.** The moved or restored folder of a strand with one device and a relay waits for all its relays, as other only voters do. If they didn't see the original stop, it needs `recover`.

**What is open.** A backup from before the strand had a relay still votes, unless the node's own relays show later work. It is byte for byte the moved folder of a strand that never had one, and has nobody to ask. Refusing both would make every move of a private database need `recover`, which forks a shared one just the same.

**Tests.** `TestABackupFromBeforeAnyoneJoinedDoesNotVoteUnwitnessed`, and `TestABackupFromBeforeTheStrandHadARelayDoesNotVote`, which is expected to fail.
