# A host that is short of time

**Decision:** each node tells its fellow voters how often work waits for its cores. One that seldom has such a line takes strands, a little at a time, from a leader that mostly has one. The rule is in `internal/commit/vitals/relief.go`.

## The problem

[At full size](full-size-after-the-rebuild.md) three hosts lost a third of their processor time, and answered 77 to 90% of their payments for minutes. By [the rules of comparison](slow-leaders.md) nothing was wrong with them:

- A ping is answered before any payment, so it doesn't stand in their line.
- That line counted only if the standard job took twice as long as a rival's. Theirs took half again.

Six hosts on the virtual clock show it. A payment takes 30 ms on one and 20 on the others, and the slow one leads a load that would fill four fifths of another.

| Good payments | In the first 40 s | In the next 30 | Elections, among its 30 strands and 10 others |
|---|--:|--:|---|
| Before | 82% | 83% | None |
| With the rule | 94% | All | 15, and then 1 |
| With the rule, and all six offered over their capacity | 69%, in 30 s | | None |

The last row's hosts are as unequal as the others'. These are single runs of `short_host_test.go`. **No run at full size has confirmed this.**

## The options

| Question | Chosen | Instead of, and why |
|---|---|---|
| What shows a shortage? | The share of the time in which work has waited 5 ms for a core | A lower factor for the job. Equal cores differ by that much, and a slow host with room should keep its strands. Or the kernel's count of processor time, which shows neither stolen time nor a quota |
| Over how long? | The leader's lesser share over 2 s and 10 s, against the rival's greater | A mean wait, which one collection dominates. The short span ends the moves, and the long one outlasts a collection |
| How clear? | Twice as often, and a third of the time more | A fixed limit, which hosts at three quarters of their capacity might never be under. The gap between shedding and taking is wide, so a strand doesn't come back |
| How fast? | A voter takes a 64th a second of the bytes that it sees the leader commit | The existing gain, which lets each set of voters move several strands in a round. With 55 sets on a host, all would go before the figures had fallen |
| Which strands? | None with over a quarter of that work | Any. One strand that fills its leader leaves the followers idle, and would go round them |

Only the chosen ones were built. So a slow host that leads just one busy strand keeps it, unless its processor is half as fast as a fellow's.

The monitor samples the line when it steps, up to ten times a second, so the loop counts nothing new.

## Pulses

A surge excuses a slow leader for 30 s, which ran from its start through any pauses. A later pulse could so find the excuse used up. Only the time that is excused now counts.

## A host that crawls

The last of three hosts ran for 25 ms in each half second, for 25 s, in `tallyfield --scale 0.01 --relays 3 --load 2 --phases server-crawl`. **That is scaled down.** With seeds 1 to 3, at 886477a6, all payments were answered.
The p99 was 530, 477 and 478 ms against a target of 1 s, the network had recovered within 0.5 s, and every audit was clean. The older rules move those leads: in one run of twice the size, with six hosts, the build before this rule had 560 ms.

## On real processes

A throwaway patch made each step of one host's loop spin for 0.7 ms, among three hosts of one core, in the same small network. **The machine was full of other work,** and each row is one run.

| | That host's share of time in a line; its fellows' | Leads moved in a minute | p50 in the first 25 s; in the next | p99 |
|---|---|--:|---|---|
| Without the rule | About 0.4; under 0.3 | None | 465; 208 ms | 945; 537 |
| With it | Up to 0.98, and then about 0.5; under 0.1 | 76, most in the first 20 s | 267; 235 | 886; 536 |

So the figure tells a short host from its fellows, and the moves slow down. **But these runs show no gain.** All payments were answered in both, and a host that is slow in every step pays nearly as much to follow as to lead.
Such a host goes on giving up a strand every second or two for as long as it has a line a third of the time.

## What a second reader broke

**A voter that was behind kept trying to relieve its leader.** One that has just returned has the most time to spare. Its fellows held their logs still for it, and then the leader began a handover, but it never took a strand. With its appends 1 s late, the longest payment took 320 to 360 ms in place of 60. Relief is now backed only for a voter that has all that is committed.

Single runs of the six hosts, before that change, showed no flapping:

| Case | Elections |
|---|---|
| Two short hosts | 20 in the first minute, and none in the next 40 s, when every payment was good |
| All at three quarters of their capacity, or over it | None in 80 s |
| A host returns after 40 s | 5 in 45 s |
