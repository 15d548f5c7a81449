# A restored host took an address that it had ended under an earlier release

A model found this, in the part `upgrade`.

**How it showed.** A host renewed its address twice, with a backup between, and was upgraded. Restored from that backup, it took the ended address and refused the latest.

**Cause.** The earlier release's salts have no serial, and of two equal serials the disk's stood.

**Fix.** Of two such salts the relay's stands. That release filed none, so it was filed after both were made.

**Cost.** None.

**Test.** `TestARestoredHostTakesTheLaterOfTwoAddressesThatAnEarlierReleaseMade`.
