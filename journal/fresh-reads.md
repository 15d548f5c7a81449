# A fresh read in one round trip

## The problem

A fresh read asked the leader for a read index, and the leader asked its followers: 100 ms on broadband, with a heartbeat to every voter. A device that had been quiet probed first, for 60 ms more.
Once every transaction on the default URL read fresh data, a cold guarded payment had a floor of 260 ms.

| Option | Floor of a read | Why not, or why |
|---|--:|---|
| Raft's ReadIndex | 100 ms | What there was |
| A lease | 60 ms | It trusts clocks, and laptops sleep |
| Ask a majority for their last indexes, and take the highest | 60 ms | It needs no leader, but the highest may never commit, so the read may wait for ever |
| **Ask the leader for its commit index, and a majority for their terms, at once** | 60 ms | The same proof as ReadIndex, with the device counting. It is the probe that a cold payment sends anyway |

The argument, through changes of leader and of voters, is at the top of `internal/courier/quorum.go`. `TestAFreshReadIsOneRoundTripAndNoHeartbeat` holds it to one round trip and no message between voters.

## What the argument needed

- **Counting devices is not enough.** A voter that lost its disk returns under a new Raft id, and an old copy of it may still answer, from an old term. So the leader lists the ids of its voters, and each answer names its own.
  That also makes the count right when the leader's voters are not the ones that the device knows.
- **The leader's list alone is not enough either,** since an ex-voter could name itself the only voter. The device wants a majority of both sets.
- **A round is named by a number that never repeats,** not by the time. On a coarse clock a read could otherwise use a probe that left just before it began.
- **The checksum is compared after the round is confirmed.** Compared on arrival, it was skipped on a device that knew no leader yet.

## What it gives up

A device that can reach the leader but no other voter gets no fresh read. Before, it did for up to a minute. And heartbeats carried stamps, by which a leader could refuse a rolled-back follower's word for a read.
That now rests on the follower's own check of its mark at the relays, before it answers as a voter.

Heartbeats had another use that nobody had written down: they are how a voter with an emptied disk hears of its strand. The simulation found a strand that was only read and so stayed
at two copies. A leader that is read now sends one round of heartbeats a minute.

## Planted bugs

| Bug | Caught by |
|---|---|
| `read-without-quorum`: the leader's answer alone ends a read | 12 of 100 seeds of the simulation, as `fresh_read` and `no_quorum` |
| `read-of-an-earlier-round`: a read uses a round that was already on its way | 34 of 100, as `fresh_read`, and as `stale_works` where the low index made a replica think that it had diverged |
| A follower in a later term counts towards the old leader | **None of 100.** The simulation's deposed leaders are cut off from devices too. A transcript catches it, and `TestAFreshReadOutvotesALeaderThatWasReplacedInItsSleep` did in 3 runs of 10 |
