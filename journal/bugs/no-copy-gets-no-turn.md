# A device with no copy never had a turn at a contended value

A model found this, in the part `phones`.

**How it showed.** Beside five devices with copies it made 7 payments in 70 s, where each other caller made 83.

**Cause.** A remote transaction was always sent alone, so it had no place in the leader's line, and won only between the rounds.

**Fix.** A prompt retry goes as a chain of one, and the leader calls devices that spoil turns into the rounds. See [the design](../remote-turns.md).

**Cost.** A remote turn takes two round trips, during which the others wait. A remote transaction that takes over a second still has no turn.

**Test.** `TestADeviceWithNoCopyGetsItsTurn`. `TestARemoteTransactionThatTakesOverASecondMissesItsTurn` shows what is left.
