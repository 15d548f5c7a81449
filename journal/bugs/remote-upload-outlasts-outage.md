# An outage during a large remote upload takes too long to report

A model found this, in the part `connectors`, while testing other fixes.

**How it showed.** All voters hung during the upload. `no_quorum` came after 14 to 24 s, and not 5.

**Cause.** The device looked for a majority once, half a second into the call. After that only the voters' silence could end the wait, and each of them was given its turn.

**Fix.** It keeps asking for a read index for as long as the call lasts, as a step of an open session already did. The two now share that code.

**Cost.** A round of probes every half second during a slow remote read.

**Test.** `TestAnOutageAmidASlowCallIsReportedInTime`.
