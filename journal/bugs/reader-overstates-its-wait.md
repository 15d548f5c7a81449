# One device's probes could starve a busy host's other readers

A model found both of these by reading.

**How it showed.** The door lets in first those who say that they have waited longest. In a test, a device that flooded it with high claims took 8 turns of 10, newcomers the other 2, and a reader who had waited 5 s none.
Also, each probe that named an outline had the loop walk the whole roster.

**Cause.** Neither a rank nor a walk was rationed.

**Fix.** A device's claim counts only about as often as a waiting reader asks again, and its other probes go behind everyone. A strand's walks get about a twentieth of the loop. Past that a probe is answered without saying whether its outline is current.

**Cost.** In a strand of 10,000 devices, only 50 probes a second are spared a later fetch of the outline. Many keys can still claim many ranks, since the door comes before the roster is consulted.

**Tests.** `TestAReaderWhoOverstatesItsWaitStarvesNobodyWhoHasWaited`, `TestProbesCannotKeepTheLoopWalkingALargeRoster`.
