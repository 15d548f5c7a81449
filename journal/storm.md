# The storm

**The problem.** 5,000 phones return at once, far behind and with 50 queued writes each. Busy strands must hardly notice, and catch-up must still get 80% of what they leave.

**The decision.** A returning phone pays first, sends its outbox when the leader says, and then waits for pages at almost no cost. A donor seats as few long transfers as fill its link,
and short ones never wait for those. The sender shapes its own uplink, and the receiver's window looks after every other bottleneck. [overload.md](overload.md) has the herd's handshakes.

## Where it began

5,000 phones in ten strands, 50 queued payments each, all back in the same instant. Three relays and three servers were capped at 100 Mbit/s each way. The busy strands had 20 members each, not 40, and 733 payments a second in all.

| Version | Behind, window | Busy payments answered (99%) | Outboxes settled (60 s) | Phones whose first payment failed | Spare used (80%) |
|---|---|---|---|---|---|
| At first | 1 GB, 180 s | 56% | 119 s | 4,989 | 37% |
| Probes and resends slow down with the path (617c261) | 50 MB, 60 s | 76% | 45 s | 4,776 | 24% |
| And queued writes compressed (806a22d, since removed) | 50 MB, 60 s | 77% | 31 s | 4,681 | 23% |
| And the mesh more patient with slow peers | 50 MB, 60 s | 81% | 50 s | 4,576 | 25% |

The first row's window is longer, so its 56% means about 80 s of lost service, against 11 s in the last. There the busy p99 went from 108 ms to 5 s for twenty seconds, and then stayed between 0.4 and 1.3 s.
No phone finished. A phone's first payment is tried once, and mostly ended in `no_quorum`; the queued ones all settled. 

We guessed that resent outboxes filled the relays, since the devices sent 50 times the size of their queued writes. Damping them shortened the outage, but the devices still sent over 200 Mbit/s, and compressing the writes
hardly changed that, so the guess was at best half right. In the last run's profile about half of a server's CPU is handshakes, as caller and as callee. The likelier cause is that a full queue looks like a dead path,
so both ends call again. Phones also answer calls, perhaps from their member's other phones, which are as far behind.

A tenth of the storm collapses in the same way on one machine, in 90 s and with about four cores:

```sh
strandlab storm --relays 3 --phones 500 --phone-strands 4 --cap-mbit 10 --members 10 --busy-strands 2 --rate 20 --calm 5s --window 30s --behind-mb 5
```

We tried three remedies on it, at a load average of 215 to 310 on 32 cores. These are the shares of busy payments answered, and only runs that were side by side can be compared.

| Change | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| None | 72% | 34% | 34% |
| A server leaves a stalled session for the device to replace | 81% | 45% | 33% |
| That, and a capped relay paces its new connections (both in 9fd119c) | 90%, run later | | 51% |
| The first, and no pages from a member's own devices | 90%, run later | | |

None ended the collapse, and the noise is as large as the gains, so none was kept. Pacing is the most promising, but as built it would let strangers use up the allowance.

## What a waiting phone cost

The runs from here on are **scaled down** to six cores of a shared machine, with caps of 20 or 40 Mbit/s and a feed that takes a quarter of them. The same work took up to half as much
processor time again from one run to the next, so only large differences count. Each figure is one run.

With 500 phones, the devices sent 43 Mbit/s and the relays were full, while storage's uplinks were not. Reading the code gave three causes:

- Listing its donors made a phone probe every voter, twice a second for as long as it waited.
- It opened a bulk circuit to each voter and compared digests before it was refused. The donor now estimates the transfer, and refuses on the live circuit.
- It called its member's other phones, which were as far behind. Storage now refers it to a subscriber, which is known to be up to date and online.

The devices then sent 7.6 Mbit/s (37db780). Peers are used only over direct paths: through a relay, every phone with a laptop escapes the queue, and all of them share the relay equally.
With `--direct-devices` and 100 phones, peers gave 93% of the pages, relays carried under 0.1%, and catch-up ran at eight times storage's spare bandwidth. That flatters peers,
since devices in one process have no cap between them. The busy p99 rose 1.8 times in that run, on cores that the copying all but filled.

## Who keeps the uplink's queue short

A commit crosses three storage uplinks and may lose 27 ms, so the window's 15 ms at each is too much. We built both remedies.

| 80 phones, 40 Mbit/s, 30 s | Spare used | Busy p99 in the last 20 s (114 ms when calm) |
|---|---|---|
| Receivers aim for 2 ms when the donor is committing (37db780, removed in 36e9469) | 55% | 143–149 ms |
| The sender shapes its port by the delay to its relays, and receivers keep 15 ms (1059ffe) | 75% | 139–147 ms |

On a virtual clock the first used 80–93% with a p99 queue of 9–14 ms, and looked good. On real cores a receiver's round trip includes three schedulers, and 2 ms is below their noise.
It also starved transfers on busy cores. The shaper measures one hop, sees all transfers together, and keeps the queue where live traffic can pass it.

The shaper had a noise problem of its own. With direct paths it held a 20 Mbit/s link to 5, because one busy phone's late acknowledgement counted as a queue, and each cut left fewer samples.
Asking for six samples took the phones that finished from 9 to 29. Cutting once for each queue, by less, and at 3 ms took the spare used from 72% to 80% at the same p99 ratio of 1.3.
That was one pair of runs. A later one, with floors added under bulk, gave 70%, so the gain may be noise. On a virtual clock it is real: 82% of a link became 86%.

One rise in the p99 was not bulk's at all. Subscribers shared their feed's 250 ms slots, which made bursts of 60 ms. Staggering them took the calm p99 from 144 ms to 113 (b24373c).

## Seats

Four seats were too many for a full link and too few for an idle one. Twelve uncapped servers gave 25 Mbit/s each.

| Guess or change | Result |
|---|---|
| Receivers that trickle don't count towards the limit | Wrong under load: everyone trickles, so more are seated. Removed |
| Seat more while receivers report no delay | Not built. Each steers to the same delay, whether the bottleneck is its own or the donor's |
| Try more seats, and keep them if the total rises | Kept. 16 phones of 100 kB/s are all seated within 16 s, and a full link averages 2.1 seats |
| Free a seat with its last request | A finished receiver had often kept it until it timed out. 200 small joins fell from 52 s to 5.5 |
| Short transfers get their own seats and queue | 1.8 s. Before, a device 1 MB behind that was refused once was told to return after the phones, which is probably why 1,036 devices failed one audit |

One seat would finish the first phone sooner, but leaves the link idle between phones and whenever that phone's own link is the limit.

## The first runs at full size

A full-size run on 12 machines, 300 MB behind for 120 s with three relays, came before the shaper's two fixes. Busy strands kept 99.07% of their rate, and after the first 20 s their p99 was 87–99 ms against 81.
Outboxes settled in 46 s. It missed the rest:

- **The herd's first seconds.** The busy p99 was 5 s for the first ten, which decides the whole window's, and 2,794 first payments failed. On six cores those seconds are processor time, mostly handshakes.
- **45% of the spare bandwidth.** We estimate that the 250,000 queued commits themselves took 625 MB, a fifth of it, in replication and in the busy strand's feed. The lab therefore also reports the share after the first minute.
- **No phone finished.** Six seats shared 1,356 MB. Three such servers can't finish a whole gigabyte in the default window, even for one phone each.

With the shaper's fixes, [a slower door](overload.md#at-full-size) and a fourth relay, the herd no longer showed (16590f6): no payment was missed, and every phone had paid within 3.5 s.
The fourth relay came in the same run, so the gain can't all be put down to the code. What still misses is the steady queue that bulk adds, about 20 ms at the p99, and the last tenth of the spare bandwidth.
They pull against each other. That run, 200 MB behind, had 1.43 times the calm p99 and used 70% of the spare bandwidth, or 79% after the first minute.

## Where the other 30% went

| Cause | Share of the spare bandwidth | How we know |
|---|---|---|
| The queued writes' own replication and feed | 12% of three minutes | 250,000 commits at about 2.5 kB. It is live traffic, but the measure counts it as spare, and still does |
| Transfers that meet at a full relay | 9% on average, with two seats at each donor | Max-min shares over random placements: three donors and four relays fill 91% with two seats each, 96% with three and 99% with four. Twelve relays fill 99% with two |
| The shaper's sawtooth | 5–10% | Uplinks ran at 85–96% in steady state, counted at the lab's links |
| Headers | 5%, of which compression of the pages' slack wins back 2 | Arithmetic |
| The lab itself | About 4%, by estimate | Each look at a phone's status probed all three voters: 3,750 probes a second |

The lab had two more faults. It read the first minute's progress up to 6 s late, and the busy members shared their processes with 500 waking phones each, whose handshakes they then waited behind.
All three were removed in 485f51f, so **later figures can't be compared with the earlier ones, and part of the gain is not the product's.** Pages that must be fetched again no longer count.

The scaled-down runs below had three cores of a shared machine, and caps of 30 or 50 Mbit/s. Their p99 is mostly a wait for those cores, so we went by the queues and bytes at the links.

**The shaper.** It cut 4% or more for one late answer and climbed 1% a step, which is 10 ms of queue in a second. It now keeps a slow estimate, and goes under it only while a queue lasts (ab0d72d).
A saturated uplink runs at 94–98%. We compared it with the old one at 100 Mbit/s, three runs each, on cores that were far too few. That says how each bears noise, and nothing about the p99:

| Queue target, burst | Spare used, old | New |
|---|---|---|
| 3 ms, 4 ms (kept) | 40–48% | 44–53% |
| 2 ms, 2 ms | 25–38% | 34–45% |
| 1.2 ms, 2 ms | 20–29% | 23–39% |

The price is a queue of about 3.5 ms that stands at each uplink, where the sawtooth's mean was lower. One of those 18 runs reported a violation, and its details were lost. Repeating it on three cores gave nine,
all of busy members that had fallen out of the feed and were still copying at the audit. That is probably what it was, but it is unexplained.

Two guards against noise were wrong at first. Excusing a delay whenever one timer was late blinded the shaper, and queues reached 45 ms; now half of a step's timers must be (871000c).
And a floor that stopped sinking whenever the link carried 90% of it stuck just above a link that had really shrunk, as a fluid model showed. A pause of one step now tells the two apart.

**Relays that are full** remain the largest loss. With three seats and more on trial, four relays gave 71%, 72% and 84% of the spare in three runs of 70–80 s, and twelve gave 83% in one. In the poorer runs one relay
stood idle while two donors ran at 60%. Trials are a blunt cure: a threshold low enough to catch that also passes on noise, and doubling after each pass once reached 20 seats.
The real cure is for a relay to say that its bulk is backed up, and for the receiver to move to another. It was not built.

## An order for the queue

Seats went to whoever asked when one was free, so a wait had no bound, and the pages of a failed trial went to a phone that might not be seated again. The donor already kept a record for each receiver that had asked
in the last minute, so the order lives there (cd00d9d). A ticket that the phone carried would outlast a longer sleep, but needs a signature and a change of protocol.

- A phone stands in all three donors' queues, and says nothing when it leaves one. So a seat is kept only around the time at which its phone is due. After a whole crowd had left, that still kept seats empty for 50 s, so one that has been free for a second goes to anyone (3fb0edd).
- Copies of up to 1 MB need no seat. Joiners also waited for another reason: each held one of a strand's 32 states for a minute after it had finished.
- Phones that are seated together finish together. The transfer that has got furthest now has six times the share of the others (46d65d3). On a virtual clock, the second of two had 19 pieces of 32 when the first finished.

## At the target's size

One run at e133e1a was a whole gigabyte behind; [The first release's table](first-release-measurements.md#the-storm) has its figures. It came before 46d65d3 and 3fb0edd.

- **The p99 ratio fell from 1.43 to 1.27, but the wait that the storm adds did not fall**: 29 ms before, and 30 now. The servers were 40 ms apart this time, as in the broadband profile, so the calm p99 was 112 ms and not 69.
  The herd shows for three seconds. In the rest of the window the p99 of each ten seconds was 131–142 ms with the uplinks 97% full, and about 127 late in the run, when they were 77–89% full. So it is mostly the standing queue, and the two targets still pull against each other.
- **The spare bandwidth misses only in the first minute.** Storage sent 215, 253 and 267 Mbit/s of 300 in the first three tens of seconds, and about 290 from then on.
- **Only four phones finished**, since 11 GB was shared among what we estimate to be a dozen. That is the price of the seats that fill the relays. By arithmetic, favouring one at each donor would have finished the first after about four minutes.
- After the first two finished, storage sent only 230 Mbit/s. We suspect that their successors met at one relay.

Next to try: a queue target of 2 ms on quiet machines, which has 9 points of spare bandwidth to spend after the first minute but none before; and moving a transfer off a full relay, which would allow fewer seats.

The first form of favouring one transfer let a second share the lead by drawing level. Two that kept in step then both stayed favoured, and finished together. The race detector's scheduling showed it in one run of ten.

## On datagrams

The session now resends, paces and yields, so catch-up's own window, its loss recovery and the donor's shaper are gone (cd6ebda). A receiver only keeps about 400 ms of work waiting at its donor.

These runs are **scaled down**: 500 or 600 phones with 5 queued writes, 100 or 150 MB behind, for 40 or 60 s, on 16 cores of a quiet machine. The caps are the full 100 Mbit/s, and the busy strands take 300 payments a second.
Busy strands kept all their rate, and every phone had paid within 0.6 s, in all but the run noted below.

| Version | Runs | Spare used | Busy p99 ratio | Share that ended in finished phones |
|---|---|---|---|---|
| The old window on top of the session's | 1 | 53% | 1.20 | |
| Credit only | 1 | 39% | 1.14 | |
| And the session's bulk queue at 6 and at 10 ms, not 3 | 1 each | 30%, 57% | 45, 1.11 | |
| Credit, and transfers move to the phone's home relay (9b85951) | 2 | 66–74% | 1.15–1.18 | 38–55% |
| The same with a bulk queue of 5 ms | 2 | 74% | 1.24–1.28 | 48–54% |
| **Credit, and transfers move to a relay that follows from both ids** | 3 | 63–75% | 1.17–1.24 | 38–66% |
| The same with four fixed seats, and no trials | 1 | 62%, against 63% on that seed | 1.12 | 39% |

The first three rows measure luck. Storage's uplinks sat at 106, 130 or 180–190 Mbit/s, about one or two relays' caps, because each phone stayed on the relay at which it had first found a server.
We had expected to be tuning the queue. The ratio of 45 was 20 s in which some busy members' payments timed out. It came before the fix to sessions that swap relays for ever, and has not come again, but we didn't prove that to be the cause.

The phone's home looked like a fair sample and wasn't: in one run three relays were full and the fourth carried a quarter of that. Our explanation is that phones which share a server's first relay arrive first, and so get the seats.
The second way of spreading is no better in these few runs, though it can't have that bias.

**Spare bandwidth and finished phones still miss,** at 63% against 80% and 38% against half on the worst seed. From 20 s on, storage sends 240–280 Mbit/s of 300 on the two better seeds. The first 20 s run at 100–230, which is a third of
these short windows, and we didn't find out why. Nothing favours the transfer that is furthest on any more, since that was the shaper's work.

**The trial of more seats stays,** as the one controller left. Fixed seats did as well in the storm, but then four slow phones keep a fast server from serving anyone else for hours. A floor on a seat's rate doesn't replace it,
because on a slow donor everyone is under the floor. With work waiting at the donor, requests no longer measure what the link carries: counted that way, a full link was given 12 seats. Receivers now report what has arrived.

Credit that doubled or halved against a target of 700 ms swung up to 1.4 s. Steering it by Little's law holds it at the target.
A join of 1 GB over loopback ran at 209 MB/s in 123 MB of memory, in one run on a crowded machine.

Two more faults showed as a test that failed one run in six. A receiver's first `Compare` could outlast its seat, which then went to another while the first came back ahead of the queue; comparing now keeps the seat, and so does a silence of up to 2.5 s.
And arrivals are reported in lumps, so a trial of one seat passed by chance at a gain of 3%; it now needs 10% over the best recent period. The figures above are from before these changes.

**A starved seat came from the tests' link.** `TestAFullLinkSeatsFew` failed 1.2% of runs, and the test of the order of service 6 of 480. Their link was one queue for all phones, so a phone's share was its credit, and an early one could fall to the least.
Changing the credit didn't cure the first: we added +2, +4, -1 and -2 to its target, capped the fastest round trip, and put a floor at the proven credit. Shrinking only past 3–4 times `askAhead` left 0.2–0.7%, and broke two other tests.
The mesh keeps a queue and a window for each peer. At these 4 Mbit/s, three peers with backlogs of 1:9:17 each got 27–38% of the link, so both tests now give each phone its own queue, with the same limits. They failed 0 of 840 and 0 of 900 runs,
and still fail with a fourth seat, trials that always pass, a credit of 4, or a reversed queue. Favouring the shortest transfer and unseating a starved one were not tried.
The mesh is not always that even: at 16 Mbit/s the first of three peers, a second ahead and with the smallest backlog, took 57–58%. No catch-up test models that.

## Small copies behind large ones

After a restart at full size, some small copies waited for minutes. The cause was found by reading, and shown on the virtual clock; it has not been measured apart at full size.
A transfer counted as short if those *in the seats* were four times longer. So beside gigabyte copies, 200 MB ones could take all 48 short seats from a 2 MB one.
And while middling copies were seated, another middling one stood in the long queue, behind every gigabyte.

**A transfer now shares seats and a queue only with those within a factor of four** (f0e02cb). That replaced two rooms, two queues and the right to rejoin: a log that follows its pages is simply another size.
Strict shortest-first was not built, since a stream of small copies would starve the large. Nor was a budget of bytes for middling copies, since the trial already seats 100 of them in 9.5 s.

## Where the bandwidth went, once more

These runs are **scaled down** to one machine of 8 cores, with the full caps of 100 Mbit/s. Each row is one run unless it gives two. The first table has 500 phones 100 MB behind, for 60 s, beside 300 payments a second.

| Version | Spare used | In finished phones | Busy p99 ratio |
|---|---|---|---|
| As it was | 51%, 52% | 39%, 40% | 1.39, 1.47 |
| One queue, and bulk paced by rate (9f1438f) | 67% | 45% | 1.49 |
| And the donor numbers its transfers' relays (daee84d) | 79%, 79% | 70%, 70% | 1.63, 1.52 |

We expected to be tuning the window again. A log of each flow's rate showed six of nine flows at 14 Mbit/s each, which adds up to one relay, while two donors ran at half speed. Flows that had been apart fell to that rate together,
so we take it that a stall had sent them back to the server's first relay: they were spread only once. Even without stalls, a hash leaves collisions to chance.
If each donor puts its three transfers on three relays, no relay gets more than a third of each. That also met the share in finished phones, so nothing needs to favour the leading transfer.

With the links full, the median payment took 16 ms longer. Scheduling alone gave each sample 2 to 3 ms of jitter, and the window allowed twice that on top of its 3 ms, at each of three uplinks.
These runs have 120 phones, for 30 or 40 s. They give what storage sent after the first ten seconds, of 300 Mbit/s.

| Allowance for jitter *j* | Bulk pauses for live bytes | Payments a second | Mbit/s | Busy p99 ratio |
|---|---|---|---|---|
| 2*j* | No | 300 | 282 | 1.41 |
| 2*j* | Yes | 300 | 270, 269 | 1.67, 1.41 |
| *j*/2 | No; yes | 300 | 252; 267 | 1.24; 1.21 |
| 2*j* − 3 ms | No; yes | 300 | 254; 244 | 1.21; 1.22 |
| The same, and a cut of 2%, not 5% | Yes | 300 | 260 | 1.30 |
| 2*j* − 5 ms, and a cut only after two late rounds | Yes | 300 | 260 | 1.22 |
| The same with a target of 2 ms, and a cut of 3% | Yes | 300 | 250 | 1.20 |
| 2*j* − 3 ms, two late rounds | No | 733 | 267, 271 | 1.47, 1.66 |
| **The same** (da9374d) | **Yes** (8bc9e4e) | 733 | 261, 273 | 1.34, 1.31 |

At 300 payments a second the pause showed no gain, and we nearly dropped it. At the target's rate the feed's bursts are larger, and one then drains only through the room that bulk leaves. On the virtual clock, with a tenth of the link in bursts,
the pause took bulk from 72% of the link to 81%, and the wait of one echo in ten from 28 ms to 7. Its first form starved bulk wherever live traffic was the greater part, so it now acts only where bulk is.
The smaller allowance alone took three flows on 16 Mbit/s just under 80% of the link. Waiting for a second late round gives 86%.

### Three new seeds

`strandlab storm --phones 500 --behind-mb 150 --queued 8 --window 90s --calm 15s --warmup 8s --seed N`, at 2c2d4b5 on 8 cores. The busy strands take the target's 733 payments a second, and gap and window keep the target's ratio.

| | Target | Seed 71 | 72 | 73 |
|---|---|---|---|---|
| Busy rate | 99% | 100% | 100% | 100% |
| Busy p99 ratio | 1.25 | **1.34** | **1.41** | 1.23 |
| Spare used | 80% | **64%** | **70%** | **70%** |
| In finished phones | 50% | 53% | **48%** | 65% |
| Can pay; outbox settled | 3 s; 60 s | 0.3 s | 0.4 s | 0.4 s |
| Violations | | 0 | 0 | 0 |

**It still misses.** Meanwhile a woken phone had been made to doze for 10 to 20 s before it copies, so storage sent no pages in the first ten seconds. That is over a ninth of this window, and a sixtieth of the target's.
Leaving those ten out gives 72 to 79% by arithmetic. The rest is the trade in the table above: on this machine, 5 points more of the link cost about 0.2 in the ratio. Its cores also carry the lab's links, and we couldn't tell how much of the jitter is theirs.
The first table's flags, at the same commit, gave ratios of 1.22, 1.41 and 1.45, spare of 65%, 67% and 63%, and 54%, 60% and 40% in finished phones (seeds 74 to 76). So the single runs by which the allowance was chosen were on the lucky side.
Nothing was run at full size. Next to try: ending the doze when the application holds the node awake, and a gentler start for a transfer that joins a full link.

## Moving less, and from others

**Members' devices seldom gave pages.** A receiver greeted a peer twice, to make the network try for a direct path, and the network had since come to need twelve messages. No test had real nodes do this. Both now use one constant, and
`TestAMembersDeviceGivesPagesOnlyWhenItShould` also shows that a metered or sleeping device gives nothing, and a removed one gets nothing. A first copy still uses no peer, and nor does one that goes by the log.

**Better compression gains little.** These are zstd's levels on 64 pages at a time. The storm's own data is random, and gains nothing.

| Times smaller | Fastest, as kept | Default | Better | Best |
|---|--:|--:|--:|--:|
| A ledger with random keys | 1.83 | 1.90 | 1.93 | 1.91 |
| Messages of prose | 2.10 | 2.27 | 2.27 | 2.47 |
| Processor time, roughly | 1 | 1.5 | 4 | 20 |

A larger loss was that a request which had waited 5 ms for a worker went uncompressed, even while the link was the limit. Now it does so only if no earlier reply waits for the link. That gain was not measured.
Compressing once for many was not built: nine transfers in ten strands of a gigabyte seldom want the same pages within the life of any cache that fits in memory.

## With one budget for each donor

These runs have the [new windows and budget](filling-the-path.md), on seven cores of a machine whose others were overloaded, with their data in memory. Each is one run, and none is of the last commit. They are **scaled down**:
`strandlab storm --phones 200 --members 10 --behind-mb 100 --phone-strands 3 --queued 8 --window 40s --calm 8s --warmup 28s`. All had clean audits, and busy strands kept all their rate.

| | Busy p99 ratio (1.25) | Spare used (80%) | Phones finished |
|---|--:|--:|--:|
| eb08aa41 | 1.44 | 75% | 4 |
| Delivered rate, and the budget | **1.46** | 82% | 6 |
| The same, with less allowed for a flow's wander (93ecc5f0), on another seed | **1.28** | **76%** | 1 |
| The same with `--direct-devices`, where peers gave 71% and have no caps | **2.03** | 305% | 30 |

**The two targets still pull against each other.** A trace of the second run shows the budget being cut at 5 to 10 ms of queue, not 3, since scheduling alone makes each flow wander by a few. A commit crosses three such uplinks.

With `--warmup 5s` a run used only 60%: for 22 s nearly all transfers ran as if they shared one relay. The relays restart with their caps, and we take it that the servers were not back at all of them. Earlier runs with a short warm-up may have been slow at first for that reason too.

Two larger runs had the rules of b3faaf9d, 50 queued writes, a window of 60 s, and clean audits. Neither was run on the older program.

| | Busy rate; p99 ratio | Can pay; outboxes settled | Spare used |
|---|---|---|---|
| 100 phones of one strand, a gigabyte behind | 100%; **2.2**, but 1.3 for the first 30 s | 0.7 s; 11 s | **63%** |
| 5,000 phones of ten strands, 25 MB behind | **43%; a miss** | **2,883 phones had not done both in 60 s** | **6%** |

The 5,000 filled the seven cores: in the first ten seconds the phones took 4.4, and each server got 0.2. The servers counted 37,000 changes of route in that time. So that run says little of a real storm, but doesn't clear the product either.
We didn't find why the first run slowed after 30 s. On overloaded cores the same run used 6% and 35% of the spare, and lost 2% and 9% of the busy payments; a trace showed the budget following the rate down to 4 Mbit/s.

### Beside the older program

A review ran eb08aa41 and e575978b with `--members 10 --behind-mb 25 --phone-strands 6 --window 40s --calm 8s --warmup 28s`, once each, with data in memory.

| 1,500 phones on seven quiet cores | Busy rate; p99 ratio | Can pay; outboxes settled | Spare used | Routes taken at the servers |
|---|---|---|--:|--:|
| eb08aa41 | 100%; **2.85** | 1.7 s; 37 s | **46%** | 4,505 |
| e575978b | 100%; **1.75** | 1.3 s; 37 s | **57%** | 6,319 |

**Most of that count is no flapping.** A woken phone's first route to each server counts, which is 4,500 here, and 15,000 for 5,000 phones.

| 1,800 phones on two cores, which they swamp | Phones that had not paid and settled | Routes | Changes of leader |
|---|--:|--:|--:|
| eb08aa41, whose busy strands kept 13% | 1,379 | 9,500 | 0 |
| e575978b | 1,753 | 12,700 | 11 |
| The same, where no relay ever counts as ailing | 1,789 | 11,100 | 12 |

The last two columns are of about the first 40 s. The newer runs were stopped before their audits, so they have no figure for the busy rate.
So the older program collapses too, and the choice of routes is not the cause. In the second run about two thirds of the routes were of sessions that had none, and most of the rest followed a phone's own move.
**But the newer program fared worse, and its leaders changed.** Hosts that are all short of cores took leads from each other in `density` too. After that and the windows had been changed, the two ran side by side twice more, on cores that other work also used. The audits were clean, and neither is clearly the better.

| eb08aa41; eeffa9b5 | Busy rate | p99 ratio | Phones that had not paid and settled | Changes of leader |
|---|---|---|---|---|
| 1,800 phones on two cores | 21%; 43% | 19; 22 | 1,539; 1,717 | 0; **7** |
| 1,500, all but stopped for 20 s by that other work | 41%; 31% | 5.7; 12.7 | 824; 61 | 6; 2 |

### What only a cluster can answer

Do 5,000 waiting phones, with their probes and 250,000 queued writes, leave the busy strands their p99 while nine or more fetch a whole gigabyte each? And how much of the ratio above is the wait for cores that also carry the lab's links?
The smallest cluster has 11 machines and 38 cores: four relays of 1 core and three servers of 2, each alone so that it can be capped; one of 4 cores for the busy members, with 60 GB of disk; and three of 8 cores for the phones. Each server needs 25 GB.
`all_done_h_extrapolated` then gives the time until all are done. By arithmetic it is about 47 hours through three servers of 100 Mbit/s, whatever the sender does. Only peers can shorten that.

### What a cluster answered

**No, not at the onset; yes, later.** 13 machines with 47 cores ran 5,000 phones a gigabyte behind for 180 s, with each relay and host capped at 100 Mbit/s. Both audits were clean, and no phone finished in that time.

| | At about 317dec69, seed 71 | After 6d7de8cf, seed 72 |
|---|--:|--:|
| Busy payments answered | 99.6% | 96.3% |
| Busy p99 over the calm one | 18.6 | 34.5 |
| The worst of it lasted | 7 s | 20 s |
| Spare bandwidth used; after the first minute | 77%; 86% | 62%; 68% |
| Queued writes had settled | 54 s | 46 s |
| Phones whose first payment failed or was late | 115 | 169 |
| All done, extrapolated | 48 hours | 60 hours |

From 40 s on, the first run's p99 was 135 to 157 ms, against a calm 145: so the copies themselves cost the payers nothing, and the ratios on one machine were mostly the lab's.
The harm is in the onset, when 5,000 handshakes and 250,000 queued writes arrive together. Hosts' sockets overflow, and 4 to 7 leads move. Pacing the queued writes is the next thing to try.
In the second run up to 58% of a host's time was withheld, and syncs took up to 2 s. We did not separate that from the code that had landed between the runs, which includes the [door](whole-network.md#the-collapse-and-the-door).

## Where the payments wait

Earlier runs on one machine let the waking phones take the hosts' cores. This time the three hosts had cores to themselves, and a temporary patch timed every queue in each second:
the sockets, the door, the inboxes, the loop, the leader's lines, the peers that were ready to send, the sessions and the relays' caps. With 5,000 phones, and four cores for the hosts and relays, the collapse came at the first try.

| Queue | What we saw | Cause | Change |
|---|---|---|---|
| The member's line at the leader | The busiest strand refused over half its payments from 16 s to 28 s, while the other two answered in 150 to 250 ms | 500 of the phones belong to its members, and a payment stood behind their queued writes. It was refused for that wait, and its device then closed its window | Queued writes have their own line |
| The hosts' cores | The loop's slowest tenth of steps waited 7 to 110 ms, and a commit takes about eight | Ten strands with backlogs took both of a host's cores | Backlogs take turns at half the cores |
| Peers that were ready to send | The median urgent message, resends included, had waited 200 to 300 ms as it left | The loop gave way to other goroutines while it still held the flush, so no other runner could send. We found that by reading | It lets go first |
| A relay's cap | Live packets waited up to 200 ms and were dropped, at 19 Mbit/s of 90 | Only a timer emptied that queue, by 4 ms' worth at a time, and on a busy core it ran far less often | The socket's reader empties it too |
| Peers that were ready, again | 15,000 turns a second, at a host that got 1,600 probes | A relay seemed to ail, so each phone's circuit woke every 100 ms to have the same leg measured | One timer for each relay |

**Wrong guesses.** We had blamed handshakes, but the hosts made none: the lab's phones sleep for minutes, and keep their sessions. **Phones that were really away for two weeks would need two or three each, so the lab's storm is milder than the brief's.**
Nor did the queued writes need more pacing. They now go in one message after their appointment, and not eight at a time, which removes a rule. Their wait also counted as the leader's slowness, which may be why leads moved.

Putting a payment ahead of the queued writes in one line would have kept a member to one share, but a member who never stops paying would never settle its outbox. So a member with both now gets two shares.

These runs are **scaled down** by half: 2,500 phones 40 MB behind, for 45 s, beside 367 payments a second. The hosts shared three cores and the relays one. The phones' cores were crowded by other work, and leads fell differently in each run, so only large differences count.

| Of about 16,500 busy payments | Caps | Over 140 ms | Over 200 | Over 500 | Refused | All phones had paid |
|---|---|--:|--:|--:|--:|--:|
| 8946a050 | 50 Mbit/s | 3,929 | 799 | 205 | 130 | 3.3 s |
| The first four changes | 50 | 2,388 | 440 | 6 | 5 | 3.0 s |
| All five | 100 | 1,949 | 447 | 0 | 0 | 2.0 s |
| And more garbage between collections (e6f63eed) | 100 | 438 | 23 | 0 | 0 | 1.4 s |

The runs at 100 Mbit/s had three relays, and the others four. None of them was audited, and the first five changes were not measured one by one.

**The collector.** Serving copies looks like a large write, for which a node gathers little garbage. So a host with 30 MB to scan collected up to five times a second. The rule for busy hosts now starts at 16 MB to scan, and not 64.
The hosts' collections fell from 256 to 99, and each host took 110 MB more. Some of that row's gain may be a quieter machine.

**The question for a cluster.** Does that hold with 5,000 phones a whole gigabyte behind, which needs more disk than one machine has? The 13 machines above are the fewest that keep each host and relay apart from the phones.
If the first seconds still miss there, a second, short run with the timing patch is to say in which queue.

### The third cluster

**The target is still missed, in the first seconds.** The 13 machines had 47 cores, with each host confined to two, and two for each relay. Both audits were clean. The second run had the timing patch, and the newer door.

| 5,000 phones | 1 GB behind, 180 s, seed 72 | 12 MB behind, 15 s, seed 73 |
|---|--:|--:|
| Busy payments answered | **97.7%** | 100% |
| Busy p99, calm and in the storm | 173; **over 5,000 ms** | 124; **373 ms** |
| The worst of it lasted | 7 s | 2 s |
| The p99 of each later ten seconds; of each later second | 150 to 281 ms | 134 to 188 ms |
| All phones had paid; first payments that failed | **5.4 s**; none | 2.1 s; none |
| Queued writes had settled | 40 s | |
| Spare bandwidth used; after the first minute | **67%**; 73% | |
| Leads that moved | 7 | 0 |
| Time withheld from the worst host at the onset | 42% | about 20% |

While the queued writes went in, the p99 was 164 to 245 ms, no relay dropped a packet at the onset, and no host's socket overflowed. But the first run's hosts got 45,000 probes in 8 s, where 10,000 would do, and 3,064 busy payments were refused.
We don't know whether the newer door, the better machines or the smaller strands spared the second.

Its patch shows what is left. In the first second the door kept the loop's lag near 10 ms, but the slowest tenth of payments waited 130 to 300 ms in the leaders' lines, and on one host peers waited 40 to 70 ms to send.
The door sees neither queue. A probe is cheap, so it lets in more than the hosts can commit, and one host answered 5,800 in that second. Next to try, in order:

1. Open the door only as fast as the payments that it has let in are answered.
2. Have the lab's phones forget their sessions, as they would in two weeks.
3. For the spare bandwidth: a trace showed the onset's delays cutting a donor's budget to 22 to 27 Mbit/s for 3 s or more, though its link was idle.

Repeating the loop's tests showed that one failed in 5 runs of 1,576, and in 1 of 1,419 before our change. A spare runner left just as a flush was due, while all the others were stuck. It now stays (4c574d17), and 1,876 runs passed.

### Copies and cold payments afterwards

With a load average of 130 to 290, `copy` got 92%, **61%** and 90% of TCP's rate on `lte`, and **79%**, 86% and **38%** on `3g`. Overloaded cores gave such figures before too, so these clear nothing.
So we ran aeb04f8d on 32 quiet cores, with all of these at once, each on two to seven cores of its own. Every audit that ended was clean.

| | Target | Seed 1 | 2 | 3 |
|---|---|--:|--:|--:|
| `copy` on `lte`; the same at 8946a050 | 80% | 95%; 94% | 94%; 94% | 92%; 91% |
| `copy` on `3g`; the same at 8946a050 | 80% | **41%**; 84% | 81%; 91% | **79.7%**; 83% |
| `cold` on `broadband`; announced | 180; 90 ms | 167; 85 | 168; 86 | 168; 84 |
| `cold` on `lte` | 500 ms | 260 | 265 | 263 |
| 100 MB behind | 500 ms | 430 | 432 | 434 |

**The copy on `3g` was worse in all three pairs,** and at half speed in two of our six rounds, so it is probably a regression. We have not traced it. The builds differ by much other work too,
but the build of the overloaded runs had less of that, and already gave 38%. So start with d01ef1a2 and 42e390a6; the relay has no cap there.
The payment from 100 MB behind meets its target, but took 263 ms when it was last measured, and we didn't run the older build beside it. `cold` on `3g` outlasted the 170 s that we allowed, and has no figure.
