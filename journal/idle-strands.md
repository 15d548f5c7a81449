# Idle strands, and waking them

## The problem

A server stores 10,000 strands in 2% of a core with no consensus traffic. At 13 heartbeats a second to each of two
followers, ordinary Raft would send 270,000 messages a second.

The clocks described here have since gone: see [liveness.md](liveness.md). An idle strand still has no timer, and keeps its leader.

## Options

| Option | Idle cost | Weakness |
|---|---|---|
| Coalesce heartbeats for each pair of nodes | A message a pair each tick, and 10,000 ticks | Still wakes radios and walks every group |
| Stop the groups, and track liveness for each pair of nodes | A ping a pair | One lapse wakes every strand at once, which is how CockroachDB's cluster was destabilised |
| **Stop the groups, and track nothing** | None | The first payment after a leader's death waits for an election, 0.4 to 0.8 s |

The design began with the second. The third fell out of the probe: a device asks all voters anyway, so the demand that
needs a leader is also what notices that there is none. Nothing can stampede, because nothing wakes without a user.
`TestIdleStrandIsSilentAndKeepsItsLeader` counts zero messages in an idle hour.

## Traps

- A follower whose clock has stopped holds the old leader's lease for ever, and ignores votes. A sleeping follower
  forgets its leader when a vote request arrives.
- A vote request must not wake its receiver. Two of five voters would keep each other awake for ever.
- After a restart all voters are probed at the same instant, and would split the vote. Only the one that last voted for
  itself stands at once.
- A leader that has just woken has no circuits yet, and Raft's quorum check would depose it. Its clock runs slowly until
  it has heard a majority, for at most two seconds.
- A leader that sleeps while a follower is behind would leave it so. It calls again after 2 s, doubling to 10 minutes.

## No goroutine either

A group has no loop. Messages are stepped under a mutex on the goroutine that received them, which also saves a hop on
the commit path. The disk and the apply step each have a `task.Worker`, whose goroutine ends after a second or two without work.

## Open: restarted servers refuse a burst of cold commits

At 3b5563d, `strandlab idle --profile broadband` with 10,000 strands failed its audit on three seeds, with 61 or 62 violations. The audit commits to 200 idle strands in about 13 s.
In the run that we read, the first 37 or so passed. After that, commits through the two servers that had restarted got `no_quorum`, "0 of 3 storage members answered", with all three running.
Our guess is the node's budget for repeated probes, 50 and then 10 a second: a strand that lost its leader in the restart needs a second, insistent round. That is untested. `--data` keeps the strands between tries.
