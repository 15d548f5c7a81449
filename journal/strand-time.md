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

## A verdict outlasts the voter that gave it

The third row above failed because an old reading stayed in the median whatever happened afterwards. It is sound in a narrower form. If the two clocks that are left differ now by just what they did when the third was read, neither has been set or paused since, unless both were, equally.
That would be two wrong clocks. So the one that the third then agreed with is still right. A voter that finds a dispute shows its clock to all the others and asks for theirs, since followers seldom speak. The verdict is kept in memory, since nothing says what a clock did while its node was stopped.

## What two clocks can't settle

Three voters stop. A and B start again, and A's clock says 12:00 while B's says 10:00. The last commit was at 9:00.

1. Either it is 10:00 and A is fast, or it is 12:00 and B is slow. Each has one wrong clock, which is allowed.
2. The voters' disks and messages are the same in both. So are the relays' and the devices', whose clocks may be wrong by any amount.
3. They must commit, since they are a majority, and a commit has a time. Whichever they give is two hours out in one of the two cases.

The earlier is chosen, since the strand's time can't go back: a lag mends itself when the third voter returns, and a lead would stay. Likewise a write that expires at 11:00 must not commit in one case, and has not expired in the other. It waits, unless its own device's clock says that it has not expired.
That clock may be wrong too, but it is the one by which the write's author would judge. For a device that gives none, the relays are heeded if they side with the earlier voter.
