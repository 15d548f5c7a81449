# The strand's time when the voters' clocks disagree

With three voters, one away and one an hour slow, every interactive transaction that used the time or `uuid7()` conflicted until the third came back.
Two clocks have no median, so the strand went by the earlier. Its time never runs backwards, so it stood still for an hour. But the leader told devices the earlier *clock*,
not the strand's time, and then refused what they sent as an hour old. A sole voter whose clock fell back did the same.

| Option | Why not, or why |
|---|---|
| Widen the skew that the leader accepts | Any bound is some clock's error, and members could backdate by it |
| Only tell devices the strand's time | The conflicts end, but one wrong clock still stops the time: an hour of payments share one timestamp, and nothing queued expires |
| Break the tie with the absent voter's last reading | An earlier version did, and a dead voter's wrong clock stayed in the median ([fault-testing](fault-testing.md)) |
| Drop any clock that is behind the strand's time | The other is then trusted alone, and a jump ahead can never be undone |
| Let devices' clocks break the tie | They aren't trusted |
| **Tell devices the strand's time, and let it run on by the leader's monotonic clock, between the earliest and the latest voter** | It needs no message. A monotonic clock can lose time, in sleep, but can't jump ahead, so the error is always the kind that mends itself |

Only the last was built. `TestTimeRunsOnWithOneWrongClockAndOneVoterAway` failed for both slow clocks before, and the time is now within a second through three idle hours.
A probe reads the clock without setting it. Otherwise a jump ahead that no transaction saw would still have stopped the time.

What is left: a new leader starts from the last commit's time, and can't know how long the strand was idle. It also learns that time only with its first transaction,
which may conflict once if a slow clock is in play. The verdict carries the time, so the retry stands.
