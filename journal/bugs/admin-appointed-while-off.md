# An admin who was appointed while their device was off could not recover

A model found this by reading.

**How it showed.** `recover` gave `forbidden`, though a member in reach held the appointment.

**Cause.** The command judged by the device's own replica before it asked anybody.

**Fix.** If the strand needs a recovery, the device first takes the furthest copy in reach, as it already did for a recovery key that it didn't know.

**Cost.** With no majority, a member who is no admin is refused only after a survey, and keeps the further copy.

**Test.** `TestAnAdminWhoWasAppointedWhileOffRecovers`.
