# An admin whose folder had only its key could not recover

A model found this, in the part `hosts`.

**How it showed.** Two of three hosts were lost, and so was all of the admin's folder but `device.key`. The third host ran, but `recover` answered `catching_up` for ever.

**Cause.** A recovery starts from the device's own roster, and a first copy is fetched only while there is a majority.

**Fix.** `recover` first copies from any voter that the device's ticket names, and then checks the admin and surveys as usual. If no voter answers, it says what to do.

**Cost.** None.

**Test.** `TestAnAdminWhoseDiskWasEmptiedRecoversFromASurvivingVoter`.
