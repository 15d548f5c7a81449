# The outbox said "rejected" of a write that a recovery kept

Found by a model that checked records of clients' requests (`record`), in a random run.

**How it showed.** Two of three voters died under a write, which was `unknown_outcome`. `recover` on the third kept it. The two returned and told the phone that it would never commit, and then all followed the recovery.
The outbox said "rejected" for good, beside the row. A payer who believed it would pay twice.

**Cause.** `Outbox.Recheck` asked again only about commits. A rejection was taken to be final, but it is final only on the history that gave it.

**Fix.** On any move, every rejection that has not been dismissed goes to the new voters as a cancellation. They say that it committed there, or see to it that it never does.

| Option | Why not, or why |
|---|---|
| Run a rejected write again | Its owner may have seen the rejection, and paid another way |
| Record the history in each verdict, and ask only about some | A rejection just before the fork may be missing from the new history too, and a cancellation is cheap |
| **Cancel them all** | Kept. The old reason is dropped unless the new history has it too, since it may speak of a balance that never was |

Two more faults of the kind turned up while reading:

- A write that was being rechecked showed its old verdict meanwhile, which is when an application that has just come back looks. It now shows as queued, and `Await` waits for it.
- Once a doubt was settled, the floor of the device's direct writes passed it. If one of those reached the new leader before the outbox did, the leader forgot the doubt's commit, and answered that there had been none.
  A move now starts a new incarnation, and what is left of the old one is sent with no floor.

**Cost.** One cancellation for each rejected write, at each move. A verdict can go back to `queued` until the new voters have answered.

**Tests.** `TestAWriteInDoubtThatARecoveryKeptIsCommitted`, which also fails without the new incarnation; `TestRejectionsOnAFalseHistoryArePutToTheTrueVoters`; `TestAVerdictOfAHistoryThatWasLeftIsNotShown`.
