# What a payment costs the network

## The problem

In `tallyfield`, a payment cost the servers 19 ms of processor time and the relays 12, though SQLite takes 30 µs. The profiles were flat: QUIC, system calls and
the scheduler. We blamed the handshakes of waking devices. A temporary count of messages by kind said otherwise: **about 110 messages a payment, of which 2 were the payment and its verdict.**
Each sparse message is four packets and several thread wake-ups, whatever its size.

The design had two speeds, idle and busy, and Tallyfield lives between them. Its traffic follows a power law, so most strands take a payment every few seconds.
Each payment woke a Raft group for 1.5 s, and so about half of all groups were beating at any moment.

## The changes

| Source of messages | Change | A payment, before | After |
|---|---|---|---|
| Raft | A quiet leader sends no heartbeats (91604da) | about 100 by arithmetic in a quiet strand; 48 counted over all strands | 8; 13 over all strands |
| A waking device's other strands | They doze for 5 to 10 s (91604da) | 12 probes and answers | 5 |
| The feed | Each subscriber has a pace (8f9fc4d) | 35 | 9 to 22 |
| The feed's acknowledgements | Every 20 s, not 3 | 10 | 2, with subscriptions |

The counts before are from `tallyfield --scale 0.01`, and those after from 0.004 and 0.01. Strands differ in size between scales, so the feed's row is only a guide.

Run alternately on an idle 32-core machine, `tallyfield --scale 0.02 --servers 6 --relays 4` cost relays and servers 58 to 66 ms a payment at fea9ff0, and 32 to 37 at 37db780,
which also has [hubs](overload.md). Devices fell from 3.9–4.5 cores to 2.7–3.1. On a quiet host both had a cold p99 of 219 to 224 ms, and a busy one of 110 to 112.
Such small runs overstate the cost, since idle threads are woken for every packet. [scale.md](scale.md) has the large ones.

### Raft without heartbeats

| Option | Messages for a lone payment | Why not |
|---|---|---|
| Rest after 150 ms, not 1.5 s | about 26 | The gap between probe and transaction is longer than that on mobile |
| Coalesce heartbeats by pair of servers | Few packets | Every group still ticks 40 times a second, and a phone that stores one strand gains nothing |
| Followers never start their clocks | 8 | A follower that missed the commit would stay behind, with its subscribers, until the next payment |
| **The commit's message carries the word to rest** | 8 | |

Only the last was built. An entry starts a follower's clock, as before, so a lost commit still mends itself. The leader looks back once after 125 ms, and wakes fully if anything is unfinished.
It also wakes after two seconds of unbroken work, so a busy strand fails over as fast as it did.

- A follower that missed the word to rest used to call an election, and its sleeping fellow would grant it. With rests a hundred times as frequent, it now asks the leader first.
- A first probe no longer starts the followers' clocks. Only a second does, if the first drew answers but no leader. A dead leader in an idle strand costs about 150 ms more.
- The heartbeat at waking had two other jobs: opening circuits, and bringing the followers' clocks, whose median is the strand's time. The leader still sends one if it has not heard
  from those nodes, in any strand, for a second.

### The feed's pace

Bytes can't be saved: every device needs every entry, which is 28 copies or 10 kB for the average payment. Packets can. The first plan had two paces, 10 ms and 250 ms.
Arithmetic on the full population showed that strands of one to five payments a second would still send three quarters of all messages, which 250 ms hardly thins. Hence 2 s for devices that aren't looking.
The middle pace stays because a fresh commit in the feed is what [spares a payer its probe](final-refusals.md).

**The price.** The first stale read after half a minute of disuse can be 2 s older than before, and an interactive transaction begun on it conflicts more often. A device's first two payments in a busy strand may probe first,
which is 0.7% of the busy payments in a short run, and close to showing in the p99.

**Dozing depends on the workload.** The lab's devices stay awake for 3 s, so their other strands never subscribe. A phone that stays up pays the old cost, later, and off the payment's path.

### A bug that only size showed

On 13 machines, a few payers in two strands had heard no news for 10 s, at the same moment in two runs with the same seed. We suspected a stuck Raft follower, and logged its progress: there was none.
The moment was 64 kB after the load began, which is the feed's window. A strand that subscribed early, being due its check, still counted as dozing, and swallowed its acknowledgements.
No answer was wrong, and no test had a phone wake after a long sleep into steady traffic. One does now (4bc7c03).
