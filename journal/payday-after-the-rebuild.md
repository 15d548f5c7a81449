# All of Payday, after the rebuild

## The question for many machines

[Before the rebuild](payday.md#the-answer-a-quarter-of-the-peak), the whole of Payday answered 1.8% of its peak. Its [slice](slices.md#after-the-tail-was-mended) now answers all, with under half of each host's core to spare.
But [Tallyfield's slice flattered](full-size-after-the-rebuild.md). A slice's host has two fellows and not fourteen, so it packs more of its voters' messages together, and a slice's phones choose among three relays and not twelve.
One machine can't hold more than a fifth: **do fifteen hosts of one core, behind twelve relays of 16 Mbit/s, now carry the peak, and the loss of a host and a relay? If not, what runs out?**

The smallest cluster is the earlier one: a machine for each host and relay, and ten of 8 cores for the devices. One run will offer the peak, the deaths and twice the peak, and audit.

## The answer

**The peak no longer collapses, but it isn't carried either, and the slice flatters here too.** 94 to 95% of payments were answered, where 1.8% had been, and a dead host and relay changed little. No target is met. What runs out is the hosts' one core.
**The run broke off at twice the peak, so it has no audit.** By the targets' rule that makes all of it a miss.

This is one run of e677593b, with 1,199,990 devices in 50,100 strands, on machines of two cores for each host and relay. Devices had a round trip of 65 to 90 ms to their relays, and 1% loss. Relays kept to their own caps.

```sh
strandlab payday --seed 711 --warmup 60s --phases steady,steady,both-die,x2 --audit-share 0.02  # and the machines
```

Each phase lasted 30 s, and each counts as tainted, since the peak never met the rule for recovery. Twelve hosts lost no time to other tenants at the peak, two about a tenth, and one 40%. Relays and devices lost up to a tenth.

| | The peak, 60 to 90 s after it began | 90 to 120 s | A host and a relay dead | Target |
|---|--:|--:|--:|--:|
| Answered, % | **93.5** | **95.1** | **94.2** | 99.9 |
| Goodput a second, of 2,500 offered | 2,038 | 2,195 | 2,133 | |
| p50; p90; p99, ms | 408; 5,257; **6,002** | 327; 2,707; **6,002** | 375; 5,037; **6,003** | A p99 of 450, or 1,000 |
| Hosts' ms a payment | **5.0** | **4.7** | 4.4 | 1.8 |
| Relays' kB; packets | **6.5**; 25 | **6.3**; 23 | 6.1; 23 | 4 |
| Hosts' cores, of 15; the busiest | 11.6; 0.87 | 11.3; 0.84 | 10.5; 0.85 | |
| A step's wait for the loop, ms | 63 | 29 | 19 | |
| Relays sent, of 173 Mbit/s | 121 | 120 | 114 | |
| Visits refused a second, for want of a host's credit | 3,170 | 1,931 | 2,082 | |
| Leaderships begun or reopened a second | 265 | 172 | 161 | |
| Of the slowest 1%, and of all, those that met a collection, % | 83; 59 | 98; 59 | 97; 63 | |
| The worst host's live heap, MB | **1,038** | **984** | 1,013 | 700 |

- **Hosts ran out, and links did not.** The slice has it the other way round. A payment costs a host 4.7 ms here, and cost 3.4 on the slice before the last changes. Over 95% of the misses were refusals.
- **Stolen time is not the whole cause.** Strands founded on hosts that lost nothing were answered 75 to 100%, though each has two other voters.
- **The lead moves far too often:** once for every 10 to 15 payments. An [earlier build](payday.md#with-room-the-whole-peak) moved it 110 times a second at a quarter of the load. A collection on one core lasts about 7 s, and makes each host in turn the short one, so [relief](short-hosts.md) may be chasing collections. That is a guess: the causes of the moves were not counted, and no run was made without relief. **Later:** [the count included strands that were only opened again](counting-elections.md), so it doesn't show that the lead moved.
- **At twice the peak it fell to about 1,000 answers a second,** from 2,400, by the ten-second counts. The devices' machines were 85% busy and up to 4 s late, so that measures the lab too. One of their syncs took 2 s, and the lab ended the run when a node would not close because its disk was not answering.
- **Forming took 1,825 s, against 1,042 before,** with hosts that were seldom idle. It is not known whether the product or the machines are slower.
- Of 255,300 reads before the load, 36 failed three times. Most failed tries were `catching_up`.

The cluster had 134 cores, and cost 100 core-hours.

## What to speed up next

1. Count why the lead moves, and stop it moving for a collection.
2. A host's collections on one core, and so its live heap.
3. Make the lab go on to its audit when a device's disk stalls, and the slice's hosts have fourteen fellows.
