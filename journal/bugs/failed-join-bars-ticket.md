# A failed `join` kept an emptied device from getting its strand back

A model found this, in the part `network`.

**How it showed.** An emptied member tried a link while the voters were out of reach. From then on it ignored every ticket to that strand.

**Cause.** A failed join left the same record as leaving does.

**Fix.** It leaves what it found.

**Cost.** Nothing.

**Test.** `TestAJoinThatFailedBarsNoTicket`.
