# Choosing routes

## The problem

A route was left only when it fell silent. So three things lasted for as long as their cause did:

- A relay that was slow but answered. In [the baseline of `gray`](measuring-slowness.md), three of six relay faults missed, with a p99 of 2.3 to 3.8 times the calm one.
- A member that shared no relay with the leader committed nothing. A handover to a volunteer, of 215 lines and three fields, covered only a leader with no relay at all, after 30 s.
- UDP that answered pings but carried no data. A join of 2 MB was unfinished after a minute.

A peer's delay was also that of the urgent channel, which voters use only in trouble. It kept an overload's figure for ever. It now follows every channel but bulk, and is read without a lock.

## A voter as a route

| Option | Verdict |
|---|---|
| Forward the request | No. A leader knows a member only by its session |
| Wrap the sealed packet in a signal | It doesn't fit: a packet is already as large as a relay takes, and a chunk can't be cut again once it has a number |
| **Send the sealed packet as a message in a fifth lane** | Chosen. Sessions already cut messages up, and open themselves. Both sessions may resend, which a deadline of a second bounds |

A voter is asked only once the relays have denied the peer, or it has been silent, and only if that voter is answering already. So a crowd whose leader has died dials nothing for it.
The cut-off member of `gray` went from 0% to 100%, at 1.00 to 1.02 hops more, in three seeds. In simulation a session that is cut takes 1.0 to 2.7 s to find the way, and a new one 0.65 s.

**What it costs.** Forwarded packets travel between voters in the quorum's class, even a member's bulk, so they are capped.
On an uplink of 2 Mbit/s, a forwarded copy took 77% of it, and the voters' own p99 went from 40 to 63 ms.

**A joiner is no member yet,** and at first could not join while the leader had no relay. A voter now forwards a stranger's ration, to and from its fellow voters only. The price is that anyone who knows two keys can tell whether they vote together.
Moving the lead off such a leader was [tried and taken out](slow-leaders.md#what-went-wrong).

## Judging a relay

A session's own round trips can't tell a slow relay from a slow peer, and a slow peer must cause no dials. So each end judges its own **leg**, by pings, and a flag in its packets asks the other end to move.
Pings alone would need hundreds to see a loss of 2%. The relay therefore reports its counts of packets, from which one ping gives the loss of all. A relay of an earlier release ignores the request.

Routes are compared by one number, the wait that all but 0.2% of exchanges beat. A leg is left when it is 1.5 times its own usual wait, and a sound one that was timed at the same moments is clearly better.

| Tried or considered | What happened |
|---|---|
| Take the best relay | Not built. A relay in a hub's own data centre would draw all its phones |
| A resend costs one more round trip | A loss of 3% went unnoticed in 9 runs of 12. It also costs the 25 ms that an acknowledgement may wait, which is most of a hub's leg |
| The usual wait as a running mean | It rose with the fault, the faster for being measured more. It now rises by the minute. With the line above, 0 runs of 6 |
| Variation with RFC 9002's one gain | A relay that was stopped half of the time still gave a p99 of 1.9 and 2.3 times, in part by the first bug below. Most pings find it running. Variation now falls more slowly than it rises |
| One ping when a session slows | It leaves just as the late packets come, and so while the relay runs. There are now four, at random moments |
| Expect any unknown relay within 150 ms | A phone on a link like `3g` dialled a second relay in up to half of its wakings. That is now expected only until another relay has proved as slow: 1 to 17%, and none on a link like `lte` |
| TCP once a tenth of the packets are lost | Small packets hid the loss of every large one. The relay now counts those apart |
| Move to TCP at once, and back if pings are then slower | With every voter losing 22% each way, the worst second's median was 747 ms, with refusals and two elections. With a trial of the stream first it was 234, with neither. That is one run each of `gray --cases all:loss --strength 0.75`, side by side |

## Results

`gray` is scaled down to `--rate 200 --devices 6 --quiet 30 --calm 8s --fault 20s`, with three runs at once on seven cores, and the data in memory. Each cell is the worse p99 over the calm one; the target is 1.5.

| Relay's fault | Before | Now |
|---|--:|--:|
| Stopped 66%, creeping | 2.9 | 1.02 |
| Stopped 52%, creeping | 2.3 | 1.02 |
| Stopped 24% | 1.3 | 1.3, before the changes for stalls |
| 35 ms, intermittent | 3.8 | 0.96 |
| 33% lost, creeping; 0.16 Mbit/s | 1.0; 1.0 | 0.95; 0.96 |
| 6 ms; 10 ms, creeping; 746 ms, intermittent | | 1.07; 1.00; 0.99 |
| Six more, of stalls and delay, from three new seeds | | 0.97 to 1.05 |
| 12% lost; 5%, creeping; 37% | | 1.05; **2.0; 2.1** |

In those two misses the routes had moved in time, but 8 and 21 quiet strands changed their leader: the comparison of voters counted the relay's losses against them.
It now leaves out a relay while another is sounder, and losses that have ended. In simulation the lead had moved in 3 runs of 12. The first change made that 3 of 36, and both 2 of 56.
With the first, those two cases gave 0.99 and 1.01 with no election. A new seed gave 1.02, with 7.

On the machine's shared cores, under a load average of 100, five of eight runs of `gray` missed. Some of those were slow before the fault began.

`rehome` was run at 300 devices, side by side with the earlier build on those busy cores. The slowest device took 17.3 s against 20.6 after silence, and 16.3 against 16.4 after a kill.
Busy strands resumed in 4.9 s against 4.5, and in 1.1 against 0.9. A calmer pair at 200 gave 16.3 s against 16.1, and 0.5 against 1.0. It was not run at full size.
A join of 2 MB takes 5 and 12 s in the two networks whose UDP drops large packets or is held to 8 kB/s, one run each.

## What is still weak

- Rare, short stalls are found by luck. A relay that stops for 60 ms in every 170 or 400 was still in use after 10 s in 6 simulated runs of 120. The test has 85 ms in 170.
- The first payment after a relay turns slow is slow: a waking phone's probe and payment took 330 to 360 ms in place of 120. Later wakings avoid the relay.
- An unused leg shows no loss, so a busy phone whose own link loses 3 or 15% blames its relays. In five simulated minutes it moved 8 to 13 times and dialled 1 to 4 more, of eight. At 3% it sent 11% more packets for each request, resends included.
  Remembering the losses of two legs that had outdone each other made no clear difference, and was dropped.
- If the two relays that a device uses are both slow, it takes the fault for its own and tries no third.
- A relay that loses a tenth of everything for seconds draws a TCP handshake and a trial from each busy device, once a minute at first. That was not tried with a crowd.
- The trial takes a very unsteady delay for loss, so such a link stays on throttled UDP. The join at 8 kB/s was not run again with it.

## Bugs on the way

- **A move that only one end made.** An acknowledgement from before a move ended the request to follow it, so the hub went on answering by the slow relay. Silent routes had never shown that.
- **A forwarder that never woke.** A session that acknowledged on its way to sleep marked its forwarder as ready, in a schedule that was then emptied. `TestAMemberThatSleepsOwingAnAcknowledgementStillUsesItsForwarder` failed.
- Pinging a rival made it look late too, and silence then led on to a third and fourth relay. `TestSlowNetworkDoesNotSendADeviceToEveryRelay` caught that, in 8 runs of 40.

## Next

Run `rehome` and a crawling relay in `tallyfield` at full size, since a crowd now pings and compares.

## Tests that changed

| Test | Change |
|---|---|
| `TestAMemberThatReachesEveryVoterButTheLeaderCommits`, `TestABusyMemberBesideTheVotersOutlastsARelayOutage` | No longer expected to fail. The first also checks a fresh read, and that `recover` is refused |
| `TestAMemberThatCannotReachTheLeaderIsToldSo`, `TestARecoveryIsRefusedBesideAMajorityWhoseLeaderIsOutOfReach` | Their cut no longer cuts, so the member's messages to the leader are dropped as well. They assert the same |
| `TestALeaderThatHasLostItsRelaysIsStillReached`, its idle twin, and `TestALeaderWithoutARelayIsReachedThoughItReachesOnlyOneFollower` | Only renamed: nothing is handed over |
| `TestDurationsKeepTheirOrder` in `voting` | Lost the line about a duration that has gone |
