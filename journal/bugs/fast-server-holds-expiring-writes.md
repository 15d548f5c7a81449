# A fast host and relay held a write until it expired

A model found this, while it tried to break the fixes to hosts.

**How it showed.** One server ran the relay and one of three hosts, two hours fast. Once another host stopped, a queued payment with an expiry waited until that had passed, and so did those behind it.

**Cause.** The leader forgot that the fast clock had been outvoted, and asked the relay, which shared it.

**Fix.** An absent voter's last reading [breaks the tie](../strand-time.md#a-verdict-outlasts-the-voter-that-gave-it), if the other two clocks have not moved apart or together since.

That needs the fast clock to have been read while the third voter ran, which in the finder's script it had not. So a queued write now carries its device's clock, and that decides in place of the relays.
The expiry is that device's own wish. It also ends the opposite fault, in which a slow host and its relay committed a write that had expired.

**Cost.** 40 bytes for each fellow, and 7 for each write that expires. A device that is as slow as the slow voter has its write committed by that time.

**Tests.** `TestAHostAndARelayThatShareAWrongClockDoNotDecideAWritesExpiry`, `TestAClockThatWasOutvotedStaysSoWhenTheThirdVoterStops`, `TestAnAbsentVoterChoosesOnlyBetweenClocksThatHaveNotMovedSince`.
