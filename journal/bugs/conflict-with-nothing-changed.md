# Under contention, a transaction conflicted though nothing that it saw had changed

A model found this, in the part `phones`.

**How it showed.** Six devices changed balances, and one caller changed another column of those rows. One in ten of its transactions conflicted, and the error named no statement.

**Cause.** The leader gave a rival its conflict without running it, if a winner of the round had rewritten one of its rows.

**Fix.** That shortcut is gone. Rows only order a round, and the replay alone decides. The conflict that a device raises when a statement depends on its own pending transactions now names that statement.

**Cost.** The leader replays every loser as far as its first changed answer. `hammer --shape both --via http --members 12 --rate 100` gave 70 commits a second against 71, in single runs of 8 s on a busy machine. With forty members it will cost more, which we did not measure.

**Test.** `TestAChangeToAnotherColumnIsNoConflict`.
