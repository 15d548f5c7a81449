# Who misses after a crowd, and two other faults of the edge

**Decision:** an idle link lets visitors in whatever its pace, a held letter leaves as its wait ends, and a few callers behind a late way wait 400 ms for their verdicts. A stall is not taken for a round trip.

## Method

CI's `pulse` offers 120 payments a second to three relays of 1 Mbit/s, and then 20. One or two of the next 92 [sometimes missed](full-links.md#a-first-reply-no-longer-proves-udp).
A patch that was not kept logged each phone's frames, waits and tries, and each turn at a relay. Runs shared four cores of a busy machine, two or three at a time.
Four at a time starved the devices' process for up to 7 s, and eleven such runs of twelve missed 6% or more. The eight with the first two changes below were far the worst, with 1 to 43% answered, but the machine was also at its busiest. Side by side on starved cores, two runs of 5519feca answered 2 and 5%, and two with the changes 17 and 27%. So that collapse is older than they are, and is not mended.

## The misses

| Cause | How it showed | Now |
|---|---|---|
| A relay's pace sinks while its queue stands, and takes 2 s to rise | With no wait at all, relays that can carry 30 a second let in 6 to 15, and barred those who came back. One payment was barred five times, and took 5.3 s | Each 4 kB of the cap that goes unused lets one in. By itself, in the unit test, about 15 come in during the first half second |
| A held letter left only at the courier's next repeat, and those are a second apart | A wait of 1.1 s lasted 2, so a payer had three or four looks in 6 s | It leaves as the wait ends. By arithmetic a look comes every 1.2 s, and not every 1.6 |
| The busiest strand's phones refused their own payments | Each has a line of two or three. Once that stood, a try was refused after 50 ms, so all three were spent before the next verdict. Such refusals outlasted the crowd in three runs of ten, and caused the only miss that we caught on quiet cores | A line of under eight waits 400 ms, unless the leader has a queue or has refused |

We had expected the first two to be the whole cause. They only made payments slow: none of six runs without them missed. The third hid in the records, where a miss counts as 5 s however soon it came.
One run each of the first two changes alone could not be told from the others.

## A first reply still doesn't prove UDP

9b12b098 put that rule back, and 42b0e41d also ended a dial once the relay had answered by UDP. They were to stay if `pulse` passed 20 runs of 20. **It passed 19 of 21, so both went again.**

| Three runs at a time, not in turns | Runs | Those that answered all 92 | The worst, % | TCP connections | The pulse's goodput, % | Recovered in, s |
|---|--:|--:|--:|--:|--:|--:|
| The first rule alone, with none of the changes above | 6 | 6 | 100 | 0 or 1 | 52 to 69 | 2.0 to 3.5 |
| Both rules, and the changes | 21 | 18 | 94.6 | 0 to 36 | 41 to 69 | 0.8 to 4.1 |
| The changes alone, as it is now | 6 | 6 | 100 | 4 to 22 | 55 to 65 | 0.8 to 3.3 |

The two runs that failed missed one and two payments, with no TCP. They were not traced, but their misses came in under 5 s, which points to the phones' own refusals.
In traced runs whose process stalled for 200 ms, phones that pay several times a second were still held to a small window by the crowd's delays, and refused all three tries in 1.2 s. That window is where to look next.
**These runs don't show that the changes make misses rarer.** The machine was busier for the second row than for the first. The step's demands are as they were, and a crowd on starved cores can still outlast its load by 15 s.

## A stall passed for a round trip

A device that stood still for 3 s took that for its path, and [resent its next lost packet after 4 s](fewer-bytes.md#what-a-second-reader-broke). A stall in the middle of a session did the same, through the variation.

| Option | Why not, or why |
|---|---|
| Take off the time that a packet lay in the socket | It misses a stall of the relay, or one before a packet leaves |
| Cap the wait at 1 s | A path that is truly longer would get everything twice, for good |
| **Believe a far longer round trip once another has begun after it** | A stall holds up only what was on its way. A path that is truly long pays one more round trip of early resends |

Stalls still count against a route, since routes are chosen by their worst waits. Stalls that follow one another are believed.

**At first a route's estimate doubted its first round trip too, and that broke first copies on very slow links.** At 10 kbit/s a join's round trips all take over 1 s, so the path still had no estimate when the copy began.
The copy allowed 2 s for its offer instead of 7.8, and gave up just before the first bytes came. The offer held the whole strand, so its 300 KB still filled the link for 270 s, and the pages were then asked for again.
`TestACopyUsesHalfOfAVerySlowLink` failed in 100 runs of 100. Now only a session's resends doubt a round trip, and that copy has 0.84 of the link. In 80 runs from 8 to 32 kbit/s, with buffers of 1 to 8 s, each had over half.
The price is that a stall in a path's first round trip lengthens its callers' own waits, as it did before.

## Reads that ended as `internal`

The message was `context deadline exceeded`, after the lab's own 5 s. It has no code, and the lab gave it the default one. No interface had called it `internal`: HTTP says `overloaded`, and `mobile` says `timeout`.
The lab now counts a timeout. A fresh read that was waiting for busy voters also gives `overloaded` beside its caller's error, as a write did already. We saw two such reads at small scale, and take the 2,220 of the whole run for the same.

## With a host and a relay dead

One run of `payday --scale 0.008 --market-size 100 --load 4 --relays 3 --cap-mbit 12.8`, with idle hosts, had a p99 of 306 ms before the deaths and 695 during them.

| Payments | Share | Their wait, ms |
|---|--:|--:|
| Met neither death | 68% | Under 320 |
| Met the dead relay, which costs a repeat of 200 ms, or an election | 27% | 320 to 520 |
| Met both, or also lost a packet | 5% | 520 to 760 |
| Came from a phone that was still awake, whose visits each found the relay dead in turn | 0.4% | 830 to 930 |

So the edge accounts for under a second. The slice's 1.9 s was [with one seed, whose deaths began before its peak had recovered](slices.md#payday---slice-at-6160112a), on hosts at 0.8 of their core. We take the rest for their queues, and did not reproduce it.
A slice's strands are paid so seldom that over half of its payments meet one death or the other, so its median is an election's. At full size a seventh do. **Nothing here mends either figure.** A first letter by two relays would, for 760 bytes more on every payment.

## What a second reader broke

- **A held letter left though nobody waited for it,** even once it had been answered. That is one needless ask to a host or relay that has just said that it is full. A copy that stood aside sent its own too. Both are mended, and shown by unit tests only.
- **`pulse` can still fail by chance.** It does if one payment misses and no phone has turned to TCP. Of ten runs, one or two at a time, two missed one payment, and a third had no TCP.
  Two misses were traced, one of them in a more crowded run, and had one shape. A window under one makes a device rest for up to 2 s, and three tries of 400 ms fit inside that.
  b1130c5b had a line of under four wait 1 s then, and five runs missed none, which is too few to show a gain. **It was reverted:** in `TestANarrowLinkKeepsItsGoodputUnderOverload` only 63% of refusals were prompt, where 95% must be. So this is not mended.
- Three runs at a time on four cores, beside builds, collapsed in three runs of six. One of those gave ten payers `no_quorum` though every voter lived, which was not traced.

`overload --bottlenecks link --link-mbit 5 --pulse 8s --rest 8s` ran in pairs, on two cores each of a busy machine. Each cell has a figure for each seed, and every audit was clean.

| Pair | Goodput at twice the capacity, % | Refused within 0.5 s, % | Recovered in, s | The quiet strand's goodput, % |
|---|---|---|---|---|
| 5519feca | 91 | 67 | Over 8 | 62 |
| The changes | 92 | 74 | 2.5 | 27 |
| Without the wait of 400 ms | 96; 109; 99 | 75; 73; 73 | 1.25; 2.25; 1.25 | 100; 49; 63 |
| With it | 101; 111; 95 | 77; 73; 68 | 0.5; 0.5; 0.75 | 100; 66; 40 |
| Without the wait of 1 s | 120; 139 | 72; 58 | 0.75; 3 | 100; 74 |
| With it | 112; 138 | 68; 67 | 0.5; 3 | 100; 41 |

So the wait of 400 ms speeds recovery, and neither made refusals measurably later in these runs. The quiet strand did worse in three pairs and better in one, on about 80 payments a pulse.
