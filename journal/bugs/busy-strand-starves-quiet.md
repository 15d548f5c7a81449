# A busy strand starved a quiet one on the same voters

A model found it, checking a record of clients' requests (`record`). The lab's overload runs had shown it without a cause.

**How it showed.** Beside 16 writers of 200 KB rows behind a 20 Mbit relay, none of a quiet strand's 60 writes committed within a second.

**Cause.** All strands' entries for one peer waited in one line, in which each strand may have 8 MiB. An entry that has begun to leave can't be overtaken, and a batch could hold 2 MiB. A feed also waited while anything of any strand's was unsent to its subscriber.

**Fix.** The lane is shared among strands by self-clocked fair queueing, and a feed counts only its own strand's bytes. A batch ends early if it has many more pages than payments would touch, which keeps such entries to a write or two. All 60 now commit in time, with a median of 0.14 s.

Interleaving the pieces of large messages would have been more thorough, but changes the session's format. Sending small entries in the urgent lane would have reordered them.

**Cost.** Bulky concurrent writes take more entries, and so more syncs. A large reply, of up to 64 MiB, still holds up other strands' messages to the device that asked for it.

**Test.** `TestFlowsShareALaneEquallyAndKeepTheirOrders` and `TestConcurrentBulkyWritesDoNotShareOneLargeEntry`.
