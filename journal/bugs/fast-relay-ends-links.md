# An only relay's wrong clock ended good links

A model found it, testing the core.

**How it showed.** An only voter had one relay, whose clock was two days ahead. After the voter's restart its unexpired links got `invite_expired`. With a relay two hours behind, `create` with three hosts failed at the third, as expired.

**Cause.** After a restart the voter goes by the later of its own clock and its relay's. Once there are several voters, they go by the earlier as it stood when the link was made.

**Fix.** We first called this permanent, since the voter sees the same two clocks if its own is slow. But the link records both as they were. If they are still as far apart, they agree on its age.
Likewise the relay's old reading is not needed while the voters' clocks and the maker's uptime agree on what is left.

A clock that is set forward, or a sleep, spoils the reading of a relay's time. It is now asked for again at once, and `Invite` waits for it.

**Cost.** One ping after each such leap.

**Tests.** `TestALinkLastsOverARestartThoughTheOnlyRelayIsFast`, `TestALinkOfAnOnlyVoterWithASlowRelayLastsOnceThereAreSeveral`, `TestAClockThatIsSetForwardAsksTheRelaysForTheirs`.

## What is left

If the relay's clock jumps ahead while the voter is stopped, the voter sees just what it would had it been stopped for that long, with a clock that stood still. A board with no battery does that. It must refuse the link there, so it does here.
