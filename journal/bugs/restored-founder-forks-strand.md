# A founder's backup from before anyone had joined forked the strand

A model found it, testing the operator's tools (`operator`).

**How it showed.** Three hosts stored the strand by then. The backup was restored while the relay was down, or had lost its marks. It voted alone, and acknowledged a second spending of a voucher.

**Cause.** A copy of an only voter needed no relay's word if the strand had no other device. It judged that by its own old roster.

**Fix.** That now holds only if its roster lists no relay either, without which nobody can be invited.

**Cost.** The moved or restored folder of a strand with one device and a relay waits for all its relays, as other only voters do. If they didn't see the original stop, it needs `recover`.

**The rest.** A backup from before the strand had a relay still voted. It is byte for byte the moved folder of a strand that never had one, and refusing both made every move of a private database need `recover`. With [`vouch`](../restarts.md) that costs one command, so the exception is gone.

**Tests.** `TestABackupFromBeforeAnyoneJoinedDoesNotVoteUnwitnessed` and `TestABackupFromBeforeTheStrandHadARelayDoesNotVote`.
