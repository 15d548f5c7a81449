# Under an earlier leader, a doubt's verdict ignores its key

A model found it, testing the fixes to keys and the outbox. 9df918d does the same.

**How it showed.** A keyed payment committed under a leader of 9df918d. Its repeat ended in doubt, and the upgraded device's outbox then said "rejected, and now never will".

**Cause.** That leader settles a doubt for its own attempt, and doesn't look at the key. [This release's leader does](doubt-ignores-key.md).

**What changed.** [An earlier fix](await-rejects-paid-key.md) had made the error of an unrecorded doubt advise waiting for its id, which led straight here. It advises a repeat under the key again, which any leader answers truly. That wording has no test.

**Still open.** The false verdict, until the leader is upgraded. No fix was tried. The device could ask the leader about the key before it records the rejection, but it would have to tell an old leader's answer from a new one's.

**Test.** `known-issues/operator/await-old-leader.py` is expected to fail.

**Closed since.** Earlier releases can no longer lead or send, and [a request is one program](../one-request-one-program.md). Those tests went with them.
