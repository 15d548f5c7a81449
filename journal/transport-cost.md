# The hosts' transport: its locks, searches, sleepers and resends

[At full size](where-the-time-goes-at-full-size.md) the transport took 28% of the hosts' time at the peak, and half under overload. Hosts stopped at 1.35 of two cores while
goroutines waited for locks, and they took 230,000 new routes in 20 s with no payments at all.

Unless a figure says otherwise, it is **scaled down**: `tallyfield --scale 0.03 --relays 7 --servers 3`, with every process on the same five cores of a busy machine. So counts can be trusted, and waits can't. Payday was not profiled.

## The roofline

By `perf`, three hosts at 900 payments a second spent a quarter of their time on about 11,000 packets a second out, and those that came in.

| Part | Of the hosts' time | For a packet sent, µs | The least, µs | What is in the way |
|---|--:|--:|--:|---|
| `sendmmsg`, through the lab's TUN device | 5.0% | 5.6 | About 4 | The kernel. A packet for a phone can join no train |
| Choosing, building and sealing | 7.6% | 8.5 | 1 | Cold memory. The cipher is 0.7% of the time |
| Taking messages | 1.4% | 1.6 | 0.2 | The same |
| `recvmmsg` | 1.1% | 1.2 | 0.6 | |
| Opening, and acknowledging | 5.1% | 5.7 | 3.1 | Cold memory |
| Handing messages to strands | 2.5% | 2.8 | | Decoding frames, and waking the loop |

No function of ours has over 0.5%. So, as [before](network-cost.md), a packet costs two to three times its floor and nothing single is to blame. Moving the sealing out of the lock would move 1.1%, and was not done.

We then counted packets by cause, with a throwaway patch. These are a second's, at 383 payments, and in a collapse at six times that in which relays and devices were late too.

| Sent by the three hosts | Calm | Collapse | Sent by devices | Calm | Collapse |
|---|--:|--:|---|--:|--:|
| Feeds | 3,138 | 2,376 | Probes and payments | 1,212 | 2,969 |
| Entries, their answers and the voters' pings | 2,278 | 2,936 | Pings to relays | 844 | 5,805 |
| Catching up | 1,421 | 24 | Bare acknowledgements | 909 | 689 |
| Answers to devices | 1,053 | 3,006 | Echoes | 142 | 806 |
| Searches for absent voters | 267 | 74 | Tests of other routes | 28 | 1,880 |
| Bare acknowledgements | 126 | 662 | Resends | 47 | 471 |
| Echoes; answers to tests of routes | 101; 37 | 782; 1,776 | | | |
| Resends to voters; to devices | | 1,301; 754 | | | |

**Two things that we meant to build were there already.** Between voters, 24 packets in 2,300 were bare acknowledgements, and the news of a commit rides on the next append unless a reader waits for it.
What is left when calm is feeds and catching up. What grows in a collapse is resends, echoes, and devices' pings and tests.

## The lock

The reader and the writer each hold the mesh's lock for a batch. A step that sent a message waited for that, and so did one that asked how much was unsent, which `voting.Frames` does with its own lock held.
The loop counts a waiting step as a running one, so a core stood idle.

| Option | Verdict |
|---|---|
| A lock for each peer | Not built. All of a host's commits go to eleven peers, and relays' connections and the schedule are shared by all |
| Shorter batches | Not built. More system calls, and steps would still wait |
| **A mailbox, and published counts** | Chosen. A sender takes a lock that is held for an append. Only the first message kicks the writer, which spares the loop's lock too |

Beside 10 MB a second of other traffic, a send took 10 to 12 µs with the lock, and 92 to 102 at the p99. With the mailbox it takes 2.7 to 2.8, and 8 to 10. That is three runs each, in turn, over loopback.
What it gains a whole host was not measured by itself. With this and other changes, the writer was still the busiest task of a slice, at 30% of the loop's time and 48% in an overload.
Steps still take the lock for a device that is new to the host, for a lane that is backed up, and to ask whether a silent subscriber has gone.

The first mailbox took any message, and so let 100 MB past the queues' limits until the writer ran. It now takes none for a lane that holds 512 kB.

`Frames` also stopped framing for a peer whenever anything was unsent, and on a busy host the last turn's frame often is. It now allows 16 kB, unless one of the messages went by itself and could be overtaken.
Of the voters' messages, 1.1% went unframed for that reason when calm and 4.4% at twice the load. Under 0.8% do now, in one run each.

## The searches were for the metrics

We had guessed that leaders were calling their sleeping laptops. The probes gave it away: they came in every other ten seconds, and went between hosts too. **Each reading of `/metrics` asked up to 512 fellow voters how they were,**
unless the last answer was under 10 s old. Nearly all of those are laptops, and half are shut. For each, the host opened a strand, probed its other host ten times a second for 3 s, and searched every relay five times over.
A fellow that was asked to forward did the same. Prometheus would cause this as the lab did.

| Change | By itself |
|---|---|
| A routine report asks again only 16 of those that were absent and have sent nothing since. A dead host is always among them | By arithmetic, a full-size host seeks about 16 laptops and those that have just shut, in place of 200 |
| A poll that waits for a voter backs off | 5 rounds in 3 s, in place of about 20 |
| Only one round in 4 s tries every relay and a forwarder, unless a strand lacks its majority | With 12 relays, in simulation: 54 routes for the first message in place of 102, and then 36 in place of 72 |

Asking nobody who was absent would be cheaper still. But a host that returns from a partition, with idle strands, says nothing, and would be reported down for ten minutes.
The price of the last rule is that a voter which returns only at an unlikely relay, and doesn't call, is found after up to 4 s in place of one.

## Sleepers

A device that writes letters says goodbye, and is forgotten. That leaves apps that were killed, phones that lost their signal, earlier releases, and devices that are online and idle. Each took 8 kB in a dozen objects.

| Option | Verdict |
|---|---|
| Forget them after 20 s | Not chosen. Such a device would pay a reset and a handshake, and a feed goes by its subscriber's level, which would be forgotten too |
| **Fold the session into its keys and numbers** | Chosen. It is one object with no pointer, and 498 bytes with its places in two maps, and the peer notices nothing |

Only the newest run of packet numbers is kept. Keeping "all up to the highest" would acknowledge a packet that never came, and leave a lane waiting for ever.
Only a node with 256 peers folds, since a folded peer loses what was known of its direct path. With that bound taken out, the mesh's tests all passed but the one that counts sleepers.
Sweeps now visit only the peers that are awake, and the small records.

### What folding had lost

A second reader compared a circuit's fields with a sleeper's, and found three faults. Each has a test that passes with no folding, and failed with it.

- **A member that was online and idle was not told of its removal.** No circle says where a removed device is, so only its last route leads there. Folding dropped that, and unfolding dropped a stranger's keys too.
- **A member that needs a forwarder lost what it was sent,** since a search for a sleeper gives up after one round.
- **A session that came of a visit forgot so.** If the phone only listened, keys that a day key opens lasted for an hour, and not for minutes.

A sleeper now keeps its route and that mark, and takes 456 bytes before its places in the maps. The route has pointers, so it comes first, and the collector reads no further.

What held: with the published counts compared with the queues after every round of sending, the mesh's short tests showed no stale `Unsent`. With folding at any number of peers they all passed, but the one that counts sleepers.

## Probes that starved the resend

`TestDevicesThatSpentTheirRetriesRecoverOnceTheRelayDoes` failed once, and then passed 24 times. Counting the devices that were stuck showed a tail, which b93fcbfe had too.
A device that has spent its retries gets one a second. If a probe takes it, the echo ends the silence, and the next probe falls due just as the next retry does. So the route was proved once a second, and nothing was ever resent on it.
Such an echo now gives its retry back.

| Stuck, of 300 devices in each of 30 runs, after so many seconds | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| b93fcbfe | 558 | 71 | 24 | 8 | 0 | 0 |
| Before the change | 575 | 72 | 15 | 7 | 2 | 1 |
| After it | 382 | 18 | 0 | 0 | 0 | 0 |

## Resends that lateness alone causes

A voter can't tell a fellow that stands still from a queue that takes only the start of each burst. So after two timeouts it sent bursts of 16 packets, twice in each round trip.
That is [needed on a flooded link](congestion.md). But it can tell afterwards, since both the resend and its original are acknowledged. It now sends one packet for each timeout while that is so and nothing has been lost.

| In simulation, with no loss | Bytes resent | Acknowledgements |
|---|---|---|
| Stalls of up to 200 ms | 4%, and now 0% | 1,223, and now 651 |
| Up to 500 ms | 16%, and now 1% | 2,327, and now 516 |

A host whose socket really overflows is still pressed.

Echoes are for long paths, but a path that is measured while a machine is behind looks long. An echo that is itself 8 ms late is now dropped.

## A failed uplink, and large packets

A leader whose uplink fell to a sixth of its need, behind a buffer of 2 s, was reported to answer 46% of payments within a second. `gray` now has that fault, and at first **didn't show it**: in 14 runs, with other rates,
strengths, sizes of payment, links and direct paths, the lead moved in 2 s. We had guessed that pings overtook the entries. They don't, since the queue is in the link.

It shows when the fault comes within about 3 s of a rise in the load (`--calm 1s`). [A surge excuses a slow leader](slow-leaders.md), since no ping tells a failed link from a full one. But the entries do: a full link delivers as many bytes as ever.
So a leader loses the excuse if its entries have halved, it takes over 250 ms to answer, and its processor has time.

| Goodput of the busy strand from 3 s, one run each | Before | Now |
|---|--:|--:|
| 400 a second, from four devices | 54% | 92% |
| 150 a second, on `lte` | 62% | 100% |
| 150 a second, beside 30 quiet strands | 68% | 100% |

In the first, the lead moved in time, and the devices then refused their own payments as `overloaded` for three seconds more. Their windows had shrunk, and the load had never been steady for long enough to reopen them. That is not mended.
An uplink that failed in spells gave 97%, in one run.

The other report was of a relay that loses two thirds of its large packets, which left 75% answered. **That didn't show either.** In 15 runs of `gray`, with "large" from 200 to 1,000 bytes, every payment from 3 s on was answered within a second.
We had guessed that small packets hide the loss. They only dilute it, to a fifth, which is plenty to go by. So routes are still judged by all their packets.

It shows, in simulation, if the *other* relay has had a fault shortly before. With that 300 ms slower for ten seconds, and then well for ten, sessions stayed on the lossy relay for as long as the test ran. We don't know that the report came about so.
There were three causes. These are the shares of requests that took over a second, from 8 to 30 s, in six runs each:

| | Late |
|---|--:|
| As it was | 5.4% |
| **With all three changes** | **0.02%** |
| But a phone that had found the rival down never asks it again, as before | 3.8% |
| But the rival's [scar](full-relays.md#more-packets-afterwards) from a queue counts against a leg that only loses packets | 1.4% |
| But the rival's old round trips must fade before it is sound | 0.9% |

A rival whose own fault was loss is still held back by that for a minute. Otherwise a phone whose own link loses packets would go round all the relays.

## Go's monitor thread

On one core it polls every 20 µs after each waking, and 4 ms of timer slack would calm it. A thread may set its own slack, but setting another's needs `CAP_SYS_NICE`, and the monitor runs none of our code.
Slack is inherited, so the program could set it and execute itself again. But the monitor starts other threads, whose timers would then be late too. We found no clean way, and changed nothing.
