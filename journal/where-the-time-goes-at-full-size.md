# Where the time goes at full size

## The question for many machines

A slice has three hosts, each of which stores every strand. Its busiest strand has a quarter of all payments, against 7% at full size, and a dead host is a third of all hosts.
So one machine can't say: **does a slice's division of the time hold with twelve hosts? Which hosts and payments are last, and why?**

The smallest cluster that answers this has 44 machines, as [before](whole-network.md#the-question-for-many-machines): a host or relay on each of 24, with spare cores for the tunnels that carry its packets, and 20 of 8 cores and 32 GB for the 110,000 devices.
One run will form the network, offer the peak, lose a relay and then a host, offer twice the peak, and audit.

## The answer

**A slice flatters.** At full size the peak alone overloads the hosts, and a dead relay or host halves what is answered. No target of the phases that ran is met.
A host is full at about 1.35 of its two cores, even when only 1% of its time is stolen. The slowest payments are not the busiest strand's. They are cold ones whose hosts were collecting garbage.

This is one run of 19223cef, with 115,400 devices, 25,010 strands, 12 hosts and 12 relays, and broadband's delays throughout:

```sh
strandlab tallyfield --seed 611 --phases steady,bare,steady,relay-death,server-death,x2 --audit-share 0.05  # and the machines, --data and --cpu-profiles
```

Each phase lasted 30 s. Under load a host had two cores of a machine of four, and otherwise all four. A relay had one core, and each process of devices a `GOMEMLIMIT` of 2,400 MiB.
The product was unchanged. A throwaway patch made the lab log when each process finished each step, and each host's own account and profile. Another program read the kernel's counters, and timed bare UDP echoes.

## The table

All is measured, except that each limit is [arithmetic](#the-limits), and that ‡ marks an inference. A miss counts as 5 s or more, and payers give up at about 6.

| Phase | Took | Limit | Half; 90%; last | Hosts' cores, %: computing; collecting; sending; disk; waiting | Waiting for what | Stolen, %: hosts' mean; worst host; worst relay; worst devices | Why the last were last |
|---|---|---|---|---|---|---|---|
| Forming: 424,555 joins | 393 s, and 19 ms of hosts a join | 6 to 10 s | Joins: 185; 365; 393 s | 34; 4; 1; 3; 57 | One another, as the lab forms in 36 waves that each end in a meeting. Hosts joining hosts are 11% of joins, and 39% of the waves' time | 6; 14; 12; 12 | No one machine: 20 took turns at being last. The time after the 90% is 8% of the waves' |
| Every device reads each of its strands | 75 s | 2 s | Processes: 69; 71; 75 s | 27; 1; 2; 1; 69 | Two hosts, whose sockets dropped 346,000 packets | 7; **43**; 32; 14 | Slower machines. Those two were the most stolen from, and had founded the strands of 264 of the **371 reads that failed** |
| Growing 260 strands | 161 s | 26 s | Hosts: 18; 48; 159 s | 13; 6; 1; 2; 77 | One host | 4; 21; 30; 14 | More work: it wrote the strand of 2 GB, at 13 MB/s |
| The peak, 30 to 60 s after it began | **73.4%** answered | Typical 100 ms; slowest 1% 160 | Payments: 1,692; 6,002; p99 6,024 ms | 60; 6; 3; 2; 29 | The loop: 29 ms a step. 24,100 messages a second were dropped | 4; 10; **44**; 40 | All hosts were full, and answered 58 to 89%. 45% of the slowest met a late process of the lab's, against 3% of all |
| **The peak, 90 to 120 s after it began** | **97.9%** | The same | **207; 1,693; p99 6,002 ms** | 55; 6; 4; 3; 33 | The loop: 13 ms a step, and 1 to 51 by host. 3,100 dropped | 3; 11; **43**; 38 | **97% met a host's collection,** against 40% of all. 69% were cold, against 47%. None was in the busiest strand |
| A relay dies, and its devices wake | **50.7%** | The same | 5,057; 6,006; p99 6,050 ms | 59; 6; 3; 2; 30 | The loop: 29 ms. 35,300 dropped | 4; 16; 30; 15 | The fault's extra work, at every host: 19 kB of catching up for each answer. Hosts answered 39 to 64% |
| A host dies | **49.8%** | The same | 5,261; 6,006; p99 6,050 ms | 57; 7; 3; 2; 30 | The loop: 35 ms. 26,800 dropped | 5; 17; 44; 26 | The overload spread: strands that it didn't store got only 54%. The two worst survivors were the most stolen from |
| Twice the peak | **17.2%**, and a goodput of 1,438 a second | The same | 6,008; 6,113; p99 7,219 ms | 57; 7; 2; 2; 32 | The loop: 38 ms. 64,900 dropped. Relays' sockets: 9 ms | 5; 29; 36; 23 | All hosts were full, and the lab nearly so: 85% of the slowest met a late process of its own, against 24% |
| Settling writes in doubt, and the audit | 87 s | 5 s, after the settling | Settled: 19; 24; 51 s. Hosts audited: 84; 86; 86 s. Devices: 75; 83; 87 s | After the settling: 24; 2; 3; 1; 71 | For 18 s, one process of devices, with all others settled | 4; 33; 27; 11 | We don't know why that one was slow. In the audit, replicas that were still copying‡ |

"Waiting" is all the time in which the host's process didn't run. Under load the kernel found those two cores idle for 19 to 25%, and the rest went to the tunnel and the hypervisor.
The shares cover each whole phase, and not only the time to its 90%. Outside the load, the kernel gives the total, and profiles of most of the phase divide it.

| For each payment answered | Limit | The peak at 90 s | At 30 s | A relay dies | A host dies | Twice the peak |
|---|---|---|---|---|---|---|
| Hosts' ms | 0.2 to 0.43 | **2.7** | 3.9 | 5.5 | 5.4 | 7.7 |
| Relays' kB | 2.5, without copies | **17.3** | 29.3 | 51.8 | 40.2 | 64.8 |
| Of those: voters; live; feeds; catching up; headers | | 1.4; 1.4; 5.1; 6.2; 3.3 | 1.6; 4.2; 6.2; 10.4; 6.9 | 1.9; 7.6; 10.1; 19.4; 12.8 | 2.2; 7.6; 8.2; 9.4; 12.9 | 3.5; 18.2; 12.2; 5.1; 25.9 |
| Relays' packets | | 38 | 78 | 140 | 140 | 256 |
| Hosts' busy time, %: the transport; feeds and catching up; the sequencer, with SQL | | 28; 11; 15 | 34; 10; 12 | 41; 14; 7 | 39; 10; 8 | 50; 11; 5 |
| Relays' cores, %: computing; sending; waiting | | 17; 22; 61 | 23; 26; 51 | 24; 28; 49 | 23; 29; 48 | 28; 33; 40 |
| Devices' ms; their 160 cores in use, % | | 8.4; 32 | 14.7; 41 | 24.9; 48 | 25.7; 46 | 46.5; 62 |

The disk is not the trouble: a host's sync took 1.5 to 1.7 ms on average in every phase. A host was resident at 5.9 GB, of which 1.75 was alive.

### The limits

- **A payment's wait** is its round trips: 40 ms between a device and a relay, and 20 between a relay and a host. That makes 100 ms, or 160 with a probe. 47% of payments were cold and needed one. At the peak, bare echoes took 40.3 and 20.4 ms at the median, and 71 and 49 at the p99.
- **The hosts' time** adds up steps that were timed alone in earlier trials: 99 µs for the SQL, key and delta, 16 for two followers, 7 for sealing, 12 to 154 for packets, and 60 to 150 for syncs. So the peak needs 1.2 to 2.6 of the 24 cores, and took 16. Feeds are left out.
- **The relays' bytes** are those of the messages that a payment can't do without: 2.2 kB, or 2.9 with a probe. Members' copies are left out, and were two thirds of what was sent.
- **Forming** is two such commits and a handshake of 0.24 ms for each join, on 48 cores. **The reads** are 360,000 round trips of 60 ms, of which the lab makes 11,520 at once.
- **Growing** is 1,950 commits of 40 ms, three at once. **The audit** is 6,000 reads of 40 ms on each host, 48 at once.

## What it shows

**A host stops at two thirds of its cores.** In the first measured phase there were 171 seconds, over all hosts, in which most of a host's payments took over a second while it used under 1.7 cores. Its median use in those was 1.35.
Seven hosts then lost 2% or less to the hypervisor. So [our earlier guess](whole-network.md#what-the-cluster-showed), that stolen time set this ceiling, was wrong.
On average 4 to 10 goroutines waited for locks, mostly the loop's, the mesh's and that of the voters' frames. That these set the ceiling is an inference.

**Collections make the tail at the peak.** Each host collected about once in 30 s, for about 4.6 s. Each also showed spells of that length at 1.7 to 1.9 cores, which we take to be those‡.
Of the payments that began in their founder's spell, 31% took over a second, against 9% of the rest. A strand has three hosts, so 40% of payments met a collection.
In the phase's last four seconds the median was 176 ms and the p99 390. We examined one of those seconds, and no host was in a spell.

**Overload feeds itself.** The hosts' use hardly changes from phase to phase, but ever more of it goes to the transport, and ever less to SQL. The load began at once, on dormant strands and sleepers that were behind, and the network took 113 s to recover from that.
In the 15 s after the relay came back, 29% were answered. After the host it was 59%, and after twice the peak 12%. None recovered within 45 s. After both deaths the lab stopped the load for 15 s, and 98 and 99% were then answered.

**Hosts search with no payments at all.** While the strands grew, the hosts took about 230,000 new routes and 50,000 probes in every other ten seconds, and almost none between. Those stretches cost three cores more.
They probably sought the 2,500 sleeping laptops that vote‡. At the peak it was 12,000 to 23,000 routes a second, or two to four for each payment offered.

| | A first trial of the slice | Full size, at 90 s |
|---|---|---|
| The peak: answered; p99 | 100%; 234 ms | 97.9%; 6,002 ms |
| Hosts: ms a payment; waiting | 2.1; 47% | 2.7; 33% |
| The loop's wait: at the peak; under faults | 0.4 ms; 11 to 18 | 13 ms; 29 to 35 |
| Hosts waiting, under faults | 18 to 31% | 30% |

So the slice has the right kind of failure: a line at the loop beside idle cores. But a full-size host at the peak is like a slice's under a fault. The busiest strand, at 400 a second, had every payment answered, with a p99 of 373 ms.

## Failures

**The run has 371 violations.** All are reads before the load that were refused three times, of 432,664. Of the 200 that were described, 157 were told that the voters were too busy, and 43 that they could not be reached.
The audit read 91,330 replicas, which is every host's and 5% of the devices', and found no wrong ledger.

Devices logged 1,764 times that a transaction in doubt could not be put in the outbox, because the disk did not answer. Most came at twice the peak, on two machines. Their disks weren't full, but 5,770 devices shared each.

## What the run can't tell

- It is one run, of one seed. Processors differ between these machines, and the tunnels took about 0.7 of a core on each host's machine.
- Two relays' machines lost 28 to 48% of their time at the peak. That may have added to the resending. No late relay was seen among the slowest payments at 90 s.
- The peak never had a calm phase, and may have gone on improving. The host's death and twice the peak each began before the network had recovered.
- `bare`, which takes no accounts, lay between the two phases at the peak, and so did its figures: 94.7% answered, at 2.8 ms. So it doesn't show what the instruments cost. The lab's own code is 1% of the hosts' profiles.
- A death is a process frozen for the phase. Returning phones, crawling machines and Payday were not run.

The cluster had 247 cores, and cost 90 core-hours.

## What to speed up first

1. **The hosts' transport, and the locks that it shares with the loop.** It is the largest cost, it grows to half under overload, and a third of the cores go unused meanwhile. That includes the search for absent devices.
2. **The hosts' collections.** They are only 6% of the cores, but nearly all of the slowest 1% at the peak. A smaller live heap would shorten them.
3. **Making an overload end.** Dropped messages come back as more packets, and catching up goes on beside payments that time out.
4. **Feeds and catching up,** which are two thirds of the relays' bytes.

SQL, the disk, the relays' cores and the busiest strand can wait. Judge a change on a slice that is loaded until its loop waits as long as here.
