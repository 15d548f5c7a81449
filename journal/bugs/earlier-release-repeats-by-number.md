# A keyed request can commit twice while an earlier release repeats or leads it

A model found it, sending random keyed pipelines to the real programs, and repeating them after the data and the releases had changed. It is open.

**How it showed.** Up to 11 writes of 900 committed twice if the device or the leader of the repeat was of the second release. None did in some 14,000 if both were of this one, whatever had run the first attempt.

**Cause.** The second release knows a request's writes only by their numbers, and a repeat that takes another path numbers them otherwise.

**What was tried.** An older leader can't be asked about a number without using it up. Numbering by place would keep this release's attempts in step, and put nearly all of the second release's out of it.
A new leader could look for an older device's write under every number, but can't tell a repeat from a second write with the same statements, and would drop that.

**Test.** `TestARepeatByAnEarlierReleaseCommitsOnceThoughItsNumberHasShifted`, which is expected to fail.

**Closed since.** Earlier releases can no longer lead or send, and [a request is one program](../one-request-one-program.md). Those tests went with them.
