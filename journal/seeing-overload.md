# Making a collapse cheap to see

**The problem.** The network collapsed at its own peak load, and seeing that took 36 machines and ten minutes. Nobody can mend what they can look at three times a day.
So there are now three rigs, each cheaper than the last and each blind to something.

| Rig | Costs | Sees | Can't see |
|---|---|---|---|
| `tallyfield`, on a kept network | A cluster, and a minute to reopen | Everything | |
| `overload` | Two minutes of one machine for each bottleneck | Real processors, memory and sockets | Many strands; and no two runs agree |
| `sim --pulses` | About 15 s of one core for each seed | Every loop that feeds on slowness, with exact replay | What anything really costs |

## `overload`

**Ten times capacity, three times over, is more than a machine can offer.** A leader takes thousands of payments a second on one core, and impatient payers triple that. The options were a control group's quota,
which needs root and stops a process for whole periods, or fewer payments made costlier, which would test another workload. Instead the bottleneck shares its core with busy loops.
That needs no privilege, slows everything alike, and the result says by how much.

**A capacity that is too low flatters every figure.** The first search stopped at its first failed step. On a busy machine one hiccup put the relay's capacity at 223 a second, and the old code then
showed a `goodput_2x` of 1.98. A rate now fails only if it fails twice, and the search brackets and bisects. A three-second trial can also hide a growing queue, so the answers must keep pace too.

Before any of the work on overload, in one run each with 6 s pulses:

| Bottleneck | Capacity | `goodput_2x` | `goodput_10x` | Recovered in 10 s |
|---|--:|--:|--:|---|
| The leader, on a quarter of a core | 1,177 | 0.26 | 0.005 | No |
| A relay's link of 8 Mbit/s | 40 | 0.26 | 0 | No |
| A device, on a quarter of a core | 1,916 | 0.04 | 0.01 | No |

## Pulses

The test is that the same payments, by the same devices at the same moments, take as many packets after a pulse as before. Goodput alone would not do: in the first collapse that it found,
payments were still answered while two servers spent nine tenths of what they had on each other.

**That collapse.** In 3 of 28 seeds of delay or loss, both ends of a session moved at once to different relays. Each followed the other, which restarted its window, which set the flag that asks the peer to follow.
They swapped 26 times a second for good, and resent 80% of their bytes. Our first guess, from reading the code, was acknowledgements of acknowledgements. A histogram of packet sizes ruled that out, since the packets were
full and split evenly over both relays, and the count of route changes settled it. So the trace now has each host's packets and the servers' counters for every second.

**Two false alarms shaped the test.** Batching makes commits cheap, so a pulse commits far more than the feeds can carry, and draining that is honest work: 40 s through a capped relay. A fixed wait called it a collapse.
The test now waits until every replica, asleep or not, has caught up, for two minutes at most. And a pulse with slow devices was dropped, since its backlog was all that it showed.

**A call that fails must take time.** Pebble retries a failed flush at once, which on a virtual clock never ends. Failures now take 10 ms.

## `tallyfield`

**Keeping the network** changes the audit, since ledgers now hold earlier runs' payments, and an earlier run's unknown outcome may commit during this one. Reading a baseline at the start would miss those.
Each row already carries the time at which its payer made it up, so the founder replays its whole ledger and takes rows from before the run on trust. Other replicas compare only what follows the last of those.
Every write in doubt must get its verdict before the audit, which also checks that promise after each overload.

**Forming** spent half its time at barriers, so three rounds now overlap. A join costs about 15 ms of a device and 10 ms of the servers, invitation included, which is about a minute for 452,000 of them on 288 cores.
The overlap has not been measured by itself, as only the full size has more than one round.

**Two things are still easier than the real world.** Twelve equal relays are home to 9,200 devices each, so the one that dies has that many and not 15,000: weighting it would have distorted every other phase,
and `rehome` has the larger figure. And the largest strands have few members, because every replica needs the disk.
