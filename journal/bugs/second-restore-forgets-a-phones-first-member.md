# A second restore forgets which member a phone first was

A model found this, in the part `end-fixes`.

**How it showed.** After two recoveries, each with a restore of a newer export, a phone's repeat under its first key paid again.

**Cause.** `noteLostOwners` keeps one former member for each device, and the second restore overwrites the first.

**Fix.** `restore` refuses such an export. A [backup](../backups.md) keeps the phone's admission, so it never becomes a new member.

**Cost.** See there.

**Test.** `TestTwoRecoveriesFromBackupsPayNothingTwice` and `TestABackupKeepsTheAdmissionAndTheKeysOfADeviceThatTheRecovererNeverKnew`.
