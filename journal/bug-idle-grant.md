# An idle member that is given storage doesn't vote until it is used

A model found it, in the last check of a record (`final`). **It is open,** and 9df918d has it too.

**How it shows.** The voter that feeds a running, unused member is killed and restarted. The member is then given `storage`, and was not voting 10 minutes later, though `doctor` counts it. One read on it cures that. Nothing is lost, but an operator who takes another voter out without waiting is left one short.

**Cause, by reading.** A device asks for its seat once its feed tells it of the grant. A killed source forgets its followers, and the leader calls members only about relays.

**Fix.** None was tried. The leader could summon a storage device that has no seat.

**Test.** `TestAnIdleMemberVotesOnceItIsGivenStorageThoughItsFeedWasLost` is expected to fail. Without the crash, the member votes.
