# A drain never ended after a guest's recovery

A model found this, in the part `hosts`.

**How it showed.** One strand remained for ever, and none was named as stuck.

**Cause.** A draining host refused the admin's link before following it, so it stayed on the dead history. Only a refusal by all hosts counted as stuck.

**Fix.** It follows first, and then refuses. A guest whose move has failed four times is named too.

**Cost.** None.

**Test.** `TestADrainNamesAGuestWithNoMajorityAndEndsAfterItsRecovery`.
