# Which clocks end a link

**Decision:** a link also carries its expiry by its maker's uptime. One that no second clock saw made ends when that count is lost. An only voter's other clocks stay.

## The problem

A link outlived its lifetime by a clock's lead in two cases: an only voter made it while fast and with no relay in reach, and was corrected while stopped; or the strand's time stood ahead and every voter slept.
The first can't be told from an honest short stop by any wall clock.

## Options

| Option | Result |
|---|---|
| End such a link at any restart or change of leader, and let most voters' clocks end any other (d4f628c3) | It closes both. But a founder who invited with no relay in reach and restarted lost the link, and was told only that it had expired. 8 of 600 simulated seeds met that |
| Trust an only voter's clock, and delete `soleclock.go`, the steady clock and three expiries | It would end the known issues of links that are refused early. With those checks switched off, all three cases of `TestALinkStaysExpiredWhenTheOnlyVoterRestartsWithItsClockBack` fail, and six of `TestALinkLastsItsLifetimeOverARestartThoughOneClockWasWrong`. Uptime doesn't cover them, since a board with no battery sets its clock back just when it reboots. Admitting is worse than refusing |
| **The first, with the uptime in the link** | The same safety, and only a reboot or another machine's lead ends the link. The error says why |

Uptime counts sleep, and is the same for each process of one boot. Kept in the link's record, it needs no saving as time passes. Putting it in the steady clock was the other way, but a crash can lose that clock's last jump.

An only voter that has just started also waits up to a second for a relay before it invites, so that an ordinary first link has a second clock.

**Cost.** 16 bytes an open invitation. Windows names no boot, so there a restart ends such a link. The code for macOS and Windows is only compiled, and no test puts a machine to sleep.

A second model checked that the simulator's new clock hides no ordinary case. It used a real relay on loopback, and a build in which each start is a new boot, and a link made with no relay is refused.
Links were made at once after `create`, a restart, `Resume` and a change of network, and after 12 idle seconds. All 15 worked after two restarts.

## Tests that changed

| Test | Change and reason |
|---|---|
| `TestALinkEndsInTimeThoughNoOtherClockTimedIt` | It demands the fix |
| `TestALinkOutlivesARecoveryByTheAdminWhoMadeIt`, and the case "and one voter made it in that time" | A second voter, or a relay, sees the link made. Without one it is now refused, which `TestALinkThatOneClockTimedLastsItsLifetimeUntilTheMachineReboots` demands |
| The simulator | Its relay tells the time, as a real one does. Excusing the refusal in the checker would have hidden links that end early |
