# A commit client that does less when the network is slow

## The problem

At ae54dc6 a leader at twice its capacity refused nothing, and a slow network drew 12 to 20 probes for each payment. The commit client was a goroutine for each request, with its own
timers: it resent after 600 ms of silence, probed after 200 ms, and left a cancellation in the log, and a row for ever, behind each timeout. Three of its durations conflicted so that
a healthy strand refused every commit at a round trip of 2.4 s. None of it could be tested without a clock and a network.

It is now one state machine for each strand, with no I/O. Its tests are transcripts, in `internal/commit/courier/testdata`.

## Sending again

| Option | Why not, or why |
|---|---|
| Resend on a timer | What there was. A 1 MB result on a slow link was asked for again before it had arrived, and the small answer "results lost" overtook it |
| Resend on a new session only | The layer above can't see every loss: a message may expire unsent, or the verdict be lost in the other direction |
| List overdue transactions in the probe | A probe overtakes a large transaction, and the leader would rightly say that it lacks it |
| **Ask in the transaction's own lane, and answer in the lane of large verdicts** | Order does the work, with no guess at a link's rate. A loss costs one more round trip, and losses are now rare |

The first version still repeated a round of probes at 0.2, 0.4 and 0.8 s. At full size a collapse then drew nine probes for each attempt, although the session was resending the first.
Now a voter is asked again only if that could get more from it, and never while the network is delivering the last probe. In the transcript of a path that delivers nothing for 4 s, a payment costs three probes, and its next try none.
A silent leader was first asked after at 200 ms. That gained nothing, since its followers need over 500 ms to replace it, so it is 450 ms.

## Deadlines

A time to live misses the wait in the network, which is the whole wait when a link is the bottleneck. A wall-clock deadline fails when a clock jumps. So a deadline is given on the leader's
monotonic clock, as the device last read it. That reading is old by the way back, which is just the margin that a refusal needs.

A caller that gives up leaves its transaction in doubt. The machine goes on listening, and if the leader refuses or rejects the transaction, answers the outbox's cancellation itself.
After a commit the cancellation is still sent, because its row is how a restored copy of the device learns of the commit.

## Holding back

Admission at the leader was built first, and with a window of 32 it met the target for the leader's core at once: goodput of 1.26 times the capacity at both loads, in one run on a busy machine.
But the leader can't see a queue in a relay or a link. So each device also has a window, scaled once a round trip by Little's law.

The figures below are from `TestANarrowLinkKeepsItsGoodputUnderOverload`: real nodes on the virtual clock, behind one endless queue that carries 100 payments a second. They are good payments
in the first 10 s of ten times that load, of 1,000 possible. Each row adds to those above it.

| Change | 4 phones | 40 phones |
|---|--:|--:|
| A window that starts at 32, and whose places are freed when callers give up | 103, and no recovery | |
| Abandoned transactions keep their places; it starts at 16, and grows by no more than was just answered | 936 | |
| It may fall below one, by pacing | 936 | 102, and no recovery |
| It stops opening when answers stop, and a slow round still proves a quorum | 947 | 222, and recovery |
| It is scaled by each long wait, not only once a round trip | 976 | 310 to 410 |
| The queue is drained to measure the path | 951 | 450 to 540 |
| More tolerance of delay, below | 960 | 280 to 450 |
| A first base that is bounded by the quickest round | 958 | 460 |

After those 10 s, both carry 90 to 100% of the link. Forty phones lose their first seconds, because each sends what it is offered for one round trip before any verdict can warn it.

**Telling a queue from a longer path** took four tries.

| Option | Result |
|---|---|
| Take the wait as the path's own when holding back for 3 s hasn't shortened it | It did so behind a queue that was draining slowly. Goodput fell to a fifth or less |
| The least wait of the last 10 to 20 s | It crept up through a long overload. After three minutes, 0 and 53 of 500 payments were good |
| The same, and all congested devices pause together by the leader's clock | Still 0 with four phones: each measured behind the others' whole windows |
| **The same, with one transaction each after the pause, and two measurements to raise the base** | Over 95% after three minutes, measured before the last two changes to the pause. A longer path takes up to 20 s to be accepted, unless it came [in one step](bugs/longer-path-passes-for-overload.md) |

## On real processes

Single runs of `strandlab overload` with pulses of 6 to 8 s, on a machine with a load average near 100. They show the shape, and are no result.

| Bottleneck | Commit | Goodput at 2 and 10 times | Refused in 500 ms | Recovered |
|---|---|---|--:|---|
| The leader's core | after 29a7bda | 1.05, 1.38 | 98% | 0.25 s |
| A relay's core | ad00153 | 0.93, 0.94 | 86% | 1.75 s |
| A relay's link | before a2a1e43 | 1.12, 1.12 | 99% | 0.5 s |
| A device's core, over HTTP | ad00153 | 0.56, 0.64 | 0% | Not in 8 s |

The last is a miss. Its requests timed out or lost their connections before they reached the commit client. That run's client sends no `Strandline-Timeout`, so the node takes its callers as patient.

`peak` with 40 clients, alternately on a quiet machine, gave 10,593 to 11,850 commits a second at 29a7bda and 10,606 to 12,042 at ae54dc6. With 256 it was measured only on the busy one, where either commit won in turn.

## What was got wrong

- **That a wait above the goal means overload.** At full size and an ordinary load, 3.5% of busy strands' payments were refused. `TestSpellsOfDelayRefuseNothingAtAnOrdinaryLoad` adds spells of up to 500 ms that have
  nothing to do with the payments: 47% committed. With a goal of 300 ms it was 69%, with 400 ms 89%, and with 500 ms all, but then forty phones in a real overload got 72 to 96% of the link.
  So a device tolerates 500 ms until its line has stood for a while, and 300 ms after that.
- **That waiting time alone says whom to refuse.** A burst of 150 writes on a busy machine was refused, and so was a lone statement while the leader opened its database. Callers that wait for their answers slow down by themselves.
  A line now stands only if the number of callers keeps reaching new heights.
- **That equal treatment is fair.** A quiet strand on a congested path kept 62% of its goodput, since its window of two was cut as readily as the large ones. The goal now falls with the window.
- **That a refusal names one thing.** A late refusal of a cancellation was counted against the abandoned transaction, so the outbox could call a committed payment failed. A review found it.
- **That a device's first verdict shows the empty path.** One phone that first paid in a flood took 340 ms as its base, grew a window of 54, and took half the link. The base now starts no higher than three of the device's quickest rounds.

## Equal shares

Members are served in turn by cost, and refused by the wait of their own line, so a flood from one refuses no other. Between strands Go's scheduler would also give equal time, but in slices of 10 ms, with Raft and the network queued behind every busy strand.
`sequencer.Cores` lets no more strands run SQL than there are processors, and serves the one that has had least. Only its shares are tested: its gain on real processes has not been measured.

## A crowd

No device's window can hold back phones that each pay once. [The leader's server does](overload-recovery.md#a-crowd-that-pays-once).

## A device that was held back had not rested

A device skips the common pause if it has sent nothing for 2 s, since it then knows of no queue. One that the window itself had held back for that long skipped it too, lost a measurement, and took 30 s to accept a longer path, in 6 runs of 64.
The rest now counts from when it last had something to send: 0 of 60.
