# `doctor` passed a phone whose disk had failed

A model found this, in the operator's tools.

**How it showed.** With its file system aborted, a device that stores nothing for others fell behind for good. `doctor` told it to wait for the copy, and exited with 0.

**Cause.** Being behind was a problem only on a storage device.

**Fix.** It is a problem on any device whose disk hangs, fails or is full. A disk counts as hung once a write has waited 5 s, so the first seconds still give the old warning.

**Cost.** None.

**Test.** `TestAPhoneWhoseDiskHangsIsAProblemToTheDoctor`.
