# A link that was made just after a sleep ended at a reboot

A model found this, from reading.

**How it showed.** An only voter that had just woken made a link which no second clock had timed.

**Cause.** A sleep spoils a relay's last reading of the time. `Invite` waited for one only until the device had a place at the relay, which it still had.

**Fix.** The network says when a reading has lapsed, and `Invite` waits for the new one. [An earlier fix](short-stall-passes-for-a-flood.md) waited for every relay that had told no time, and so slowed other invitations.

Cost: one round trip after a sleep, and a second at most.

**Test.** `TestALinkThatIsMadeJustAfterASleepOutlastsAReboot`. It imitates the lapse, since no test puts a machine to sleep.
