# A founder's old lead prolonged links that other voters made

A model found it, testing the operator's tools (`tops`).

**How it showed.** The founder's clock had once been 30 s fast, so the strand's time stood still. Three hosts with right clocks made a link for 30 s, and restarted in turn. It admitted a device after 45 s.

**Cause.** The voters' clocks counted only while the strand's time still stood. After that only the monotonic clock knew better than the late expiry, and a restart has it start afresh.

**Fix.** One of several voters that didn't lead when a link was made also goes by [the expiry that most clocks gave it](fast-clock-link-outlives.md).

**Cost.** If most voters' clocks were slow as a link was made and are then corrected, a new leader ends it that much sooner.

**Still open.** The leader that made a link trusts its monotonic clock, which stands still in a sleep. So the old lead still counts if all voters sleep and the same one leads on. Going by the wall clocks there too would end a link whenever slow ones are corrected, which `TestAnInvitationOutlivesTheCorrectionOfASlowClock` forbids.

**Tests.** `TestALinkLastsItsLifetimeOverARestartThoughOneClockWasWrong` fails without the fix. `TestALinkEndsInTimeThoughNoOtherClockTimedIt` is expected to fail.
