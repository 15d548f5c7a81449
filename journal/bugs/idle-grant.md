# An idle member that is given storage doesn't vote until it is used

A model found it, in the last check of a record (`final`). 9df918d has it too.

**How it showed.** The voter that feeds a running, unused member is killed. The member is then given `storage`, and was not voting 10 minutes later, though `doctor` counted it. An operator who took another voter out without waiting was left one short.

**Cause.** A device asks for its seat once its feed tells it of the grant. A killed source forgets its followers, and nobody else called the member.

**Fix.** Every voter sends a storage device that has no seat a `Summons` with `to_seat`, nine times over 20 minutes, and again after a restart. The device then checks its feed.

**Cost.** Those messages, to a device that takes over a second to ask for its seat. A member of an earlier release still waits until it is used.

**Tests.** The three in `internal/device/node/idle_grant_test.go` fail without it.
