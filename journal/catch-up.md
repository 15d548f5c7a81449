# Catching up

**Decision:** the receiver pulls, compares digests to find the pages that differ, and steers by delay. Long stretches of the log go the same way.

## The problem

5,000 phones may return a gigabyte behind. They must not starve live traffic on links whose capacity nobody knows, must finish although the strand keeps
changing, and should take pages from each other without having to trust each other.

## Log or pages

An early experiment on a ledger of 171 MB with random keys:

| Payments missed | Log | Changed pages, compressed |
|---|---|---|
| 1,000 | 0.3 MB | 3.3 MB |
| 10,000 | 3.0 MB | 18 MB |
| 100,000 | 30 MB | 36 MB |
| 1,000,000 | 298 MB | 116 MB |

So both are needed, and the receiver samples eight groups of pages to choose. zstd's fastest level gave 1.8 times at 160 to 200 MB/s; its default gave 2.0 at half the speed.
The first row also says why pages alone never converge on a busy strand: they change ten times faster than its log grows. A donor therefore holds one state still,
and keeps the log after it, for up to 30 minutes.

## Finding the pages

A donor could record when each page last changed. That is cheaper than comparing, but says nothing about a replica that is damaged or has diverged, or about half a transfer
from another donor. Digests serve all of those with one mechanism, make resuming need no state but the pages themselves, and are the proof against a lying peer as well.
They cost 0.5% of the pages' size for each group that differs, and at worst double the cost of a lone changed page. The receiver also reads its whole copy once.

## Yielding

These ran on a virtual clock, over a simulated link with a bottomless queue:

| Link | Used | Queue, median | Queue, p99 |
|---|---|---|---|
| 2 Mbit/s, 60 ms | 97% | 17 ms | 55 ms |
| 10 Mbit/s, 2 ms | 100% | 16 ms | 27 ms |
| 10 Mbit/s, 200 ms | 92% | 8 ms | 25 ms |
| 100 Mbit/s, 60 ms | 88% | 13 ms | 22 ms |

One transfer was easy. Twelve phones on a link that needs 38 s for them all showed three faults:

- **The fourth phone finished after 29 s, hardly better than equal shares.** The first guess was LEDBAT's known flaw, that a latecomer takes the standing queue for part of the path.
  So donors now signal each new seat, and everyone drains at once. That evened out the windows, but gave only 27 s. The real cause was that a phone with under 4 MiB to go counted as a small
  transfer and gave up its seat, so newcomers slowed just those that were nearly done. Keeping the seat gave 19 s.
- **The queue stood at 61 ms (p90) against a target of 15.** Phones that started together measured each other's first windows as the path. The round trip of the offer comes before
  any of those, and seeding with it gave 33 ms, and the fourth phone at 16 s.
- A peer that trickled could hold the last pages for as long as it liked, because patience grew with its round trip. Peers now get a fixed 2 s.

## The log went through the feed at first

The feed pushed any backlog to all subscribers at once, 1 MiB at a time. In a storm of phones 10 MB behind, none finished and the busy strand's p99 rose fourfold. On 2 Mbit/s, a backlog
of 3 MB never arrived, though 21 MB were sent: the follower gave up on each source while its megabyte was in flight, and threw that away when it came.

Giving the feed its own seats and window would have meant writing both twice, and an entry of several megabytes would still have been one message. So catch-up presents the log as a stream of bytes,
and the feed sends long gaps and large entries there. What remains of the feed starts with 64 KiB, and takes entries from sources that it has just left. The 3 MB now take about 14 s.
Sending every subscriber that lagged 5 s to catch-up was a mistake: at 4,000 payments a second on an overloaded machine, a live device's fresh read was then refused because it was catching up.
Only new subscribers are sent now.

Three storms of 100 phones 10 MB behind, beside one busy strand, ran on a shared machine with load averages of 68 to 115. The busy strand kept its rate. Its p99 rose 1.6, 2.0 and 2.6 times against a target of 1.25,
and catch-up used 66, 30 and 39% of the spare bandwidth against 80%. Even the calm p99 was 190 ms on a floor of 100, and a window that steers by delay also yields to a starved CPU, so these runs don't show how much of the miss
is the design's. One part may be: a payment crosses up to three storage uplinks, and 15 ms of queue at each is more than the target allows.
