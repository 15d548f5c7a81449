# A repeat that waited in a paused virtual machine looked young

A model found this by reading, and another reproduced it in the outbox alone.

**How it showed.** A keyed write was queued offline, and both of its machine's clocks then stood still for two lives of a key. It was sent as just made, so a repeat would have paid again.

**Cause.** Any write that was queued without the strand's time was dated by how long it had waited, even if the device had known that time earlier in the same boot.

**Fix.** Such a write keeps the date that the uptime gives it. The wait counts only if there has been a reboot since the last contact, or the device's clock has moved otherwise than its uptime.

**Cost.** A new write is rejected as too old if it is queued offline after a pause of a key's life, before the machine's clock is put right.

**What is left.** A write that is queued offline after a reboot, and then paused, still looks young. Its device has no better date than that of its last contact, which would reject the first write of every phone that has been off for a month.

**Test.** `TestAWriteThatWaitsInAPausedMachineGrowsOld`.
