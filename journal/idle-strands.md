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

## Restarted servers refused a burst of cold commits

At 3b5563d, `strandlab idle --profile broadband` with 10,000 strands failed its audit on three seeds. Of its 200 commits about 60 got `no_quorum`, "0 of 3 storage members answered", with all three running.
A temporary build printed the last 40 events of each search that failed. That showed four things, of which we had guessed one.

| Cause | Cure |
|---|---|
| The node's one budget for repeated probes stood at 49 of 50 spent throughout, so no search asked twice | The budget is gone. A voter is never asked again within 1.5 s, nor while the last probe is on its way, which bounds a search at about four rounds. The transport keeps its own budget for resends |
| What spent it was not the 200 commits. After a crash a stale read asks for a read index in the background, so the audit's reads began an election in all 10,000 strands, and a commit's own waited 1.3 s behind them | A node asks for 16 of those at a time |
| The winner of an election tells whoever asked, by answering their probe again. Meanwhile the strand, being leaderless, had sent a round of its own, so that answer looked old and was ignored | A claim to lead is taken whatever round it answers. It counts only for that round |
| Answers older than 1.5 s were not counted, which is why it said 0 and not 3 | A voter that has answered its latest probe counts |

Our first test on the virtual clock passed on the old code: with 20 ms links, 300 elections are over before any search needs a second round. It fails once Raft is held up for 1.5 s.
The audit passed with all but the second cure, and again with all four at bc456ef, both on the strands of seed 1.

Reading for more of the kind found one. The network says whether a lane to a peer is empty, and between two busy servers it never is, so a lost probe was never repeated. It now is, if the lane is flowing.
