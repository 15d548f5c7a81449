# A stolen voter could undo the recovery that removed it

Found by a model that was fixing the other faults of recovery, by reading.

**How it showed.** An admin's device that was the only voter is stolen. Another admin recovers and removes it. The thief removes that admin on the old history, and every device goes back to the thief.

**Cause.** An appeal believed any majority of the old voters, and each history sees the other's admin as a former one. Nothing but a clock, which the thief holds, orders the two removals.

**Fix.** The dispute of an admin's device that the present history has removed doesn't count. The device stays where its user put it, and warns. A link from the old strand takes it back. Ignoring every removed voter would be simpler, but an admin who recovers in good faith removes the lost hosts, and must still hear from them.

**Cost.** A former admin that removes a true admin's voter on its false history keeps those who followed it, until they act on the warning. A device that has not yet copied the removal still goes by the old voters.

**Tests.** `TestAStolenVoterDoesNotCallBackTheRecoveryThatRemovedIt`.
