# A new voter that restarted voted without the last of the history

A model found this by reading.

**How it showed.** Two new voters restarted while they waited for the last stretch, and voted. When the first voter died, that stretch was gone.

**Cause.** Only memory said that the seat was waiting.

**Fix.** The membership does.

**Cost.** Two more synced writes for each new seat.

**Test.** `TestANewVoterThatRestartsStillWaitsForTheHistory`.
