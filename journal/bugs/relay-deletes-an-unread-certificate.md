# A relay deleted its certificate after any error in reading it

A model found this, from reading.

**How it showed.** One failed read at the start deleted a sound certificate, of which an authority gives few a week. If the deletion failed too, the relay didn't start.

**Cause.** An unreadable file was taken for a pair that doesn't match.

**Fix.** The relay starts, and reads again in the background. Only a file that stays unreadable for minutes is replaced.

Cost: a damaged file keeps browsers out for those minutes.

**Test.** `TestARelayGetsItsCertificateByACMEAndKeepsIt`, in its last step.
