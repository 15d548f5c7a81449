# A member that slept before its first copy was whole never found later voters

Models found this in the parts `network` and `offline` (`half-copied-phone-stranded`), and the same for an emptied device (`emptied-sleeper`).

**How it showed.** A phone joined and went off during its copy. The founder handed over to three hosts and went away. The phone got `no_quorum` for good.

**Cause.** It had no secret to look under. The discovery key is in the roster, which it lacked, and the link's record is withdrawn at the moment of joining. A ticket holds neither.

**Fix.** Storage devices also file a record under a secret that follows from the strand's id, and a device that stays lost looks there. [last-resort.md](../last-resort.md) says why that secret.

It also lets a link that was cancelled or has expired reach later voters, who say so. It used to get `no_quorum`.

**Cost.** One more record for each strand and storage device at each relay. Whoever has had a link, and a pass that still works, can learn the keys of the storage devices. The voters must run this release.

**Test.** `TestAJoinerThatSleepsAtAnyMomentFindsLaterVoters`, `TestADeadLinkWhoseVotersHaveGoneSaysWhatIsWrongWithIt` and `TestAnEmptiedSleeperFindsLaterVoters` in `node`.
