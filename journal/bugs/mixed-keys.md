# Half of a request committed under a withdrawn key, in a rolling upgrade

A model found it, testing the core.

**How it showed.** An upgraded leader withdrew a key, and the lead passed to a voter of the second release. A late request of two writes had its first refused, and its second committed.

**Cause.** That release knows a request's writes only by their numbers, and a withdrawal takes only the first.

**Fix.** A request that meets a withdrawal keeps to that number, as it does [when it meets another's](shifted-number-commits-twice.md). This costs nothing.

**Still open.** Under such a leader the rest can still commit if the request's first transaction is interactive, or had its outcome before the withdrawal. That leader's code can't be changed. `TestAnEarlierLeaderFindsTheSecondWriteOfAWithdrawnKeyClosed` is expected to fail: it looks for the row as that leader does, and doesn't run its program.

**Test.** `TestARequestThatHasMetAWithdrawalTriesNoFreeNumber`. The case was also run on the programs.

**Closed since.** Earlier releases can no longer lead or send, and [a request is one program](../one-request-one-program.md). Those tests went with them.
