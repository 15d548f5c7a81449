# A removed storage device kept a core busy if its strand kept a history

A model found this by running the node's tests with a history kept in every strand.

**How it showed.** A test of a removed admin never ended once the strand kept a history.

**Cause.** The device had been told of its removal, but its replica still showed it as storage, so it owed a mending of its archive. A removed device runs no chore, but still reported a change, which asked for the chore again.

**Fix.** It starts none.

**Cost.** None.

**Test.** `TestARemovedDeviceDoesNotSpinOnAChore`.
