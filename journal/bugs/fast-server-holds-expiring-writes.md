# A fast host and relay held a write until it expired

A model found this, while it tried to break the fixes to hosts.

**How it showed.** One server ran the relay and one of three hosts, two hours fast. Once another host stopped, a queued payment with an expiry waited until that had passed, and so did those behind it.

**Cause.** The leader forgot that the fast clock had been outvoted, and asked the relay, which shared it.

**Fix.** An absent voter's last reading [breaks the tie](../strand-time.md#a-verdict-outlasts-the-voter-that-gave-it), if the other two clocks have not moved apart or together since.

**Cost.** 40 bytes for each fellow.

**Tests.** `TestAClockThatWasOutvotedStaysSoWhenTheThirdVoterStops`, `TestAnAbsentVoterChoosesOnlyBetweenClocksThatHaveNotMovedSince`.
