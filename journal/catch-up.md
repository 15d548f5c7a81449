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

One transfer was easy. Twelve phones, with four seats then, on a link that needs 38 s for them all showed three faults:

- **The fourth phone finished after 29 s, hardly better than equal shares.** The first guess was LEDBAT's known flaw, that a latecomer takes the standing queue for part of the path.
  So donors now signal each new seat, and everyone drains at once. That evened out the windows, but gave only 27 s. The real cause was that a phone with under 4 MiB to go counted as a small
  transfer and gave up its seat, so newcomers slowed just those that were nearly done. Keeping the seat gave 19 s.
- **The queue stood at 61 ms (p90) against a target of 15.** Phones that started together measured each other's first windows as the path. The round trip of the offer comes before
  any of those, and seeding with it gave 33 ms, and the fourth phone at 16 s.
- A peer that trickled could hold the last pages for as long as it liked, because patience grew with its round trip. Peers now get a fixed 2 s.

## Jitter

The window read any delay as its own queue. On a lossy or starved path it sank to two pages and stayed there, and a fault run left a device 4 MB behind for 200 s.
A floor would flood a link that really is slow. But a queue of one's own making is steady, so the target and the timeouts now grow with the jitter. With round trips of 0.1 to 1.7 s,
a transfer that the link could carry in 16 s took 243 s, and now takes 22. The first form measured the distance from the mean. It took a slow link's own opening burst for jitter,
so it now measures the difference between one reply and the next.
That was not the whole cure. On heavily crowded cores two fault runs still left a small copy unfinished after 90 s, at about 32 kB/s, which was the floor of the donor's shaper.

## A donor that falls silent

Three rounds of doubling timeouts cost 19 s, which failed one simulated seed in about a hundred of its runs. Leaving after a second is easy, but the receiver's own link may be at fault, and on a busy strand
a new state undoes much of the work: a phone whose link came and went every 3 s would never finish. So the old donor is asked first, for the state in hand, and the others 400 ms later. A dead donor costs under 2 s.

## Speed on a fast link

On six cores a donor has one worker, and zstd was 70% of its work. More workers would take cores from commits, so a request that has waited 5 ms for one is answered uncompressed.
Where the link is the limit, none waits that long. A join of 600 MB went from 108 MB/s to 216, and from 87 to 180 beside 400 payments a second. The receiver's memory rose from 94 MB to 108.

## The log went through the feed at first

The feed pushed any backlog to all subscribers at once, 1 MiB at a time. In a storm of phones 10 MB behind, none finished and the busy strand's p99 rose fourfold. On 2 Mbit/s, a backlog
of 3 MB never arrived, though 21 MB were sent: the follower gave up on each source while its megabyte was in flight, and threw that away when it came.

Giving the feed its own seats and window would have meant writing both twice, and an entry of several megabytes would still have been one message. So catch-up presents the log as a stream of bytes,
and the feed sends long gaps and large entries there. What remains of the feed starts with 64 KiB, and takes entries from sources that it has just left. The 3 MB now take about 14 s.
Sending every subscriber that lagged 5 s to catch-up was a mistake: at 4,000 payments a second on an overloaded machine, a live device's fresh read was then refused because it was catching up.
Only new subscribers are sent now.

Sending every entry over 256 KiB to catch-up was a mistake too: one photograph made all of a strand's devices drop their feeds, queue for seats and subscribe again. Entries of up to 4 MiB now go in parts,
which the feed's window already knew how to count.

Seats, peers and the donor's own uplink are in [storm.md](storm.md), and radios in [lossy-links.md](lossy-links.md).

## A window that never filled

A test that leaves a device 184 MB behind on loopback once took 100 s instead of a few. It looked like the starvation of busy cores, but the machine was quiet, and the rate came to about 1.7 MB/s.
That is one 16 kB part of a large entry at each 10 ms turn of the feed's pump. The window grows only when it is nearly full, and on a short path each part was acknowledged before the next left.
Load hides it, by delaying the acknowledgements. On a virtual clock 20 MB took 12.4 s. Parts now go until the window is full, and it takes under 2.
