# A voter ran SQL for a caller that had given up

A model found it by reading.

**How it showed.** A remote read or a step of a transaction went on for its whole budget after its caller's timeout, or after another voter had answered. A device has two turns on a voter, so two such calls held up its next for 5 s, or for two minutes if they changed the schema.

**Cause.** No message ended a call.

**Fix.** A caller that stops waiting sends `Cancel`, in the call's lane. The voter ends the call's context, whether it is waiting for a read index, waiting for a turn or running.

A voter cancels any call that it is told to, but only those that run SQL are cancelled. A request for pages is over before the message could come, a roll call and an appeal only wait for a quorum, and a host must finish joining though one attempt to enlist it has timed out.

**Cost.** One small message for each call that is given up. Earlier releases ignore it. A caller that crashes sends none, and the budget still ends its work.

**Test.** `TestAVoterDropsTheSQLOfACallerThatHasGivenUp`.
