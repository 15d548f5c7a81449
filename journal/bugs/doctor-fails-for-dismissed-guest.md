# `doctor` failed on a host that any guest had removed

A model found it, in the operator's tools (`ops`).

**How it showed.** After an ordinary `hosts remove`, the host's `doctor` exited with 1 for good, and so hid real outages.

**Cause.** Every removal counted as a problem, though a host keeps such a copy on purpose.

**Fix.** For a guest it is a healthy finding, which says what will become of the copy.

**Cost.** None.

**Test.** `TestDoctorFindsNoProblemInAGuestThatHasRemovedTheHost`.
