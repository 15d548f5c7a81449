# A suspended only voter committed, ahead of its queued writes

A model found it, testing phones (`offline`).

**How it showed.** After `Suspend` on a founder's phone, a commit succeeded while earlier queued writes stayed held back.

**Cause.** Only the outbox looked at the suspension. Everything else relied on the sockets being closed, and a device's messages to itself need none.

**Fix.** A suspended device doesn't answer its own probes. Suspending forgets the leader, and nothing leaves without a probe, so commits and fresh and remote reads all end as on any other device. Verdicts that are already due still arrive. The error now says that the device is suspended.

**Cost.** An app that committed on a suspended only voter, against the manual, must resume or queue.

**Test.** `TestASuspendedOnlyVoterCommitsNothing`.
