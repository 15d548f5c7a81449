# A removed admin acknowledged writes for good

Found by a model that checked records of clients' requests (`record`).

**How it showed.** An admin was removed while offline, and the strand was then truly recovered. The removed admin later recovered too, and went on acknowledging beside voters that answered it.

**Cause.** A voter said nothing to an appeal about a history that it had left.

**Fix.** It judges by a fresh read of the history that it is on, and sends the councils that lead there. A removed device goes to those voters for its verdicts. If no majority answers, a rival recovery that one reply shows is checked like any other.

**Cost.** None.

**Tests.** `TestARemovedAdminThatRecoversAfterATrueRecoveryLearnsOfItsRemoval`.
