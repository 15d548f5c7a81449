# After a recovery, the only voter's ticket named only dead devices

A model found this by reading, and another reproduced it.

**How it showed.** An admin recovered a strand from five lost voters, and then lost her own disk. `recover` found no copy, though a member's phone was running.

**Cause.** The ticket names the four oldest members with copies, and the lost voters were still members.

**Fix.** Voters that a recovery went on without come last.

**Cost.** None.

**Test.** `TestARecoverersTicketNamesALivingMemberBeforeTheLostVoters`.
