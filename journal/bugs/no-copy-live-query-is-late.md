# A voter slept for up to 14 s before it told of a change

A model found this, in the part `review`.

**How it showed.** Sixteen devices with no copy watched a sum that took 0.2 s. Most saw a payment after more than 5 s.

**Cause.** The rest after a look grew with the number of devices, had no cap, and came before the answer.

**Fix.** A rest lasts 2 s at most, and delays only the next look. A look's results are sent if the fresh snapshot is the same one, so they aren't computed twice. The last of the sixteen now takes 1.0 s, or 2.3 s just after another commit.

**Cost.** A crowd of slow queries on a busy strand takes more of a voter's cores.

**Test.** `TestNoCrowdMakesARestLong`.
