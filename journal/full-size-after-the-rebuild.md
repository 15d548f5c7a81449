# Full size, after the rebuild

## The question for many machines

[Before the rebuild](where-the-time-goes-at-full-size.md), a slice answered everything at the peak while the whole network was overloaded by it. Since then [the slice](slices.md#after-the-rebuild) has come to carry each failure too.
One machine can't say whether it still flatters: **do twelve hosts now carry the peak and the three failures? If not, what runs out, and does the slice show it?**

The smallest cluster that answers this is the same as before, of 44 machines. One run with the same seed will offer the peak, lose a relay and then a host, bring 5,000 phones back, offer twice the peak, and audit.

## The answer

**The collapse is gone, but no target is met, and the slice still flatters.** A dead relay, a dead host and the returning phones each left 97% or more answered, where the first two had left half. Twice the peak had a goodput of 6,069 a second, against 1,438.
The audit was clean, for the first time at this size. But the peak itself never became calm: 1.7% went unanswered, and the p99 was the 6 s at which payers give up. What runs out is the hosts' processors.

This is one run of 9730e335, with 115,400 devices, 25,010 strands, 12 hosts and 12 relays, and broadband's delays:

```sh
strandlab tallyfield --seed 611 --phases steady,steady,relay-death,server-death,storm,x2 --behind-mb 20 --audit-share 0.05  # and the machines and --cpu-profiles
```

**These machines were worse than the earlier run's.** Three hosts lost about a third of their time to other tenants, against 11% for the worst at the earlier peak. The worst relay lost over half. So the two runs are no fair pair, and the old build was not run again.

## The table

[The limits](where-the-time-goes-at-full-size.md#the-limits) are counted as before. Each phase lasted 30 s, and the phones' 60. Every phase under load counts as tainted, since the peak never met the rule for recovery.
"Waiting" is all the time in which a host's process didn't run, so it includes stolen time and the tunnels that carry the machine's packets. Shares cover whole phases, and not only the time to the 90%.

| Phase | Took | Limit | Half; 90%; last | Hosts' cores, %: computing; collecting; sending; disk; waiting | Waiting for what | Stolen, %: hosts' mean; worst host; worst relay; worst devices | Why the last were last |
|---|---|---|---|---|---|---|---|
| Forming | 402 s | 6 to 10 s | Joins, to 10 s: 185; 355; 402 s | 38 busy, of 48 cores. Not divided | The lab's waves, as before | 12; 23; -; - | Not examined |
| Every device reads each of its strands | 58 s, and none failed | 2 s | 32; 40; 58 s | 29 busy. Not divided | Not measured | 13; 37; -; - | Not examined |
| Growing 260 strands | 114 s | 26 s | Not kept | 26 busy. Not divided | Not measured | 7; 21; -; - | Not examined |
| The peak, 30 to 60 s after it began | **94.2%** answered | Typical 100 ms; slowest 1% 160 | Payments: 207; 2,380; p99 6,008 ms | 51; 4; 4; 3; 38 | The loop: 19 ms a step. Relays refused 5,900 visits a second for want of a host's credit | 16; **57**; 56; 57 | Slower machines: the three most stolen from answered 77 to 90% of their strands' payments, and the rest 94 to 99.7% |
| **The peak, 60 to 90 s** | **98.3%** | The same | **196; 729; p99 6,002 ms** | 50; 5; 4; 3; 39 | The loop: 11 ms. 2,200 refused | 13; 38; 54; 52 | Slower machines, and more work: two of the most stolen from answered 93 and 96%, and a third founder 95%, nearly all of its misses being refusals. 64% of the slowest met a collection, against 45% of all |
| A relay dies, and its devices wake | **97.2%** | The same | 280; 2,454; p99 6,003 ms | 57; 7; 4; 3; 30 | The loop: 30 ms. 3,700 refused | 14; 43; 59; 45 | The fault's work: 10.8 kB of catching up for each answer. Hosts answered 91 to 99.8% |
| A host dies | **98.7%** | The same | 203; 989; p99 5,703 ms | 48; 4; 4; 2; 42 | The loop: 9 ms. 1,500 refused | 11; 41; 65; 57 | As at the peak. The dead host's strands were 21% of the slowest, against 6% of all |
| 5,000 phones return, 20 MB behind | **96.8%** | The same | 264; 2,441; p99 6,002 ms | 57; 7; 4; 3; 28 | The loop: 20 ms. 3,500 refused | 10; 31; 66; 27 | The fault's work: 22.9 kB of catching up for each answer. 79% of the slowest met a collection, against 64% |
| Twice the peak | **74.5%**, and a goodput of 6,069 a second | The same | 983; 6,004; p99 6,490 ms | 63; 6; 3; 3; 25 | The loop: 49 ms. 25,100 refused | 12; 36; 65; 32 | All hosts were full, and the lab nearly so: 88% of the slowest met a late process of its own, against 9% |
| The audit | 86 s, with the settling | 5 s | Hosts' reads, to 10 s after the race began: 43; 43; 53 s | 19 busy. Not divided | Not measured | 14; 41; -; - | Not examined |

| For each payment answered | Limit | The peak, before | The peak, now | A relay dies | A host dies | Phones return | Twice the peak |
|---|---|---|---|---|---|---|---|
| Hosts' ms | 0.2 to 0.43 | 2.7 | **2.5** | 3.0 | 2.5 | 3.0 | 2.1 |
| Relays' kB | 2.5, without copies | 17.3 | **14.7** | 23.5 | 13.9 | 35.8 | 10.9 |
| Of those: voters; live; feeds; catching up; headers | | 1.4; 1.4; 5.1; 6.2; 3.3 | 1.3; 1.2; 5.1; 4.6; 2.5 | 1.3; 1.6; 6.2; 10.8; 3.5 | 1.2; 1.2; 5.1; 3.9; 2.5 | 1.4; 1.6; 5.7; 22.9; 4.1 | 1.2; 1.7; 3.9; 0.9; 3.2 |
| Relays' packets | | 38 | 29 | 40 | 29 | 49 | 33 |
| A host's memory, GB: resident; alive | | 5.9; 1.75 | 3.0; 0.94 | 3.3; 1.06 | 3.3; 1.09 | 3.8; 1.16 | 3.5; 1.18 |

Of the returning phones, **87 got no answer to their first payment**, which is about the share that the peak missed. Every phone's queued writes had settled in 48 s.

## What it shows

- **A payment no longer costs more under overload.** It took 2.1 ms at twice the peak, against 7.7 before. That is what admission was for.
- **At the peak it costs nearly what it did.** Hosts that lost little time used 1.3 cores at the peak, and 1.6 to 1.7 at twice the peak, which we take to be all that the tunnels left. So the peak fills three quarters of a good host, and all of one that loses a third.
- **A slow host keeps its strands.** The three most stolen from were slow for minutes, and strands that they had founded stayed the worst throughout. We did not record who led those, so it is an inference that the lead didn't move.
- **Even good hosts miss the target tenfold.** The six best founders' strands had a p99 of 2.4 to 2.7 s, with a p90 of 300 to 500 ms. Each has two other voters, which may be slow ones, and relays and devices lost time too, so this run can't blame the product alone.
- **No one package is the cost.** In one host's profile the sequencer had 24%, the mesh's writer 17%, feeds 15%, incoming messages 10%, the socket's reader 8% and collections 6%.
- **The slice hides catching up.** It is a third of the relays' bytes here. The slice's hosts take 1.9 ms a payment and its loop waits 0.2 ms, against 2.5 and 11.

The cluster had 244 cores, and cost 79 core-hours.

## What to speed up next

1. A payment's processor time on hosts, in every part. Nothing else gives room for a slow machine.
2. Feeds and catching up, which are still two thirds of the relays' bytes.
3. The lead of a host that is short of time.
