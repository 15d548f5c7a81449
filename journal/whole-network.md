# Tallyfield on 24 cores of hosts

## One machine: the disk was the lab's

**The problem.** At 81810f18 a tenth of Tallyfield on 32 idle cores had a p99 of 0.7 to 5 s, and often did better at four times the load. The load average was 120 to 600.

We ran `tallyfield --seed 901 --scale 0.1 --relays 3 --phases steady,x4 --phase 20s --largest-mb 50` once for each row, on 32 quiet cores. A program beside it synced one byte ten times a second, and counted the threads that waited for the disk.
Every payment was answered, and every audit was clean.

| Build | Folders | Steady p99: all; busy; cold | At four times the load | Most threads waiting for the disk; longest sync | Steady: hosts' ms; devices' ms; relays' kB |
|---|---|---|---|---|---|
| 81810f18 | On one disk | 418; 403; 478 ms | 729; 744; 728 | 418; 215 ms | 5.4; 14.5; 23 |
| 565d8147 | On one disk | 344; 301; 380 | 242; 184; 332 | 124; 51 | 3.9; 11.9; 14 |
| 81810f18 | In memory | 187; 165; 365 | 197; 171; 371 | 0; 0 | 4.2; 9.0; 31 |
| 565d8147 | In memory | 190; 168; 270 | 197; 175; 304 | 0; 0 | 3.5; 7.6; 19 |

While the strands formed on the disk, 1,300 threads waited for it, a sync took 70 to 110 ms, and half of all processor time was the kernel's. So the load average counted waiting threads, and not work.
We didn't see the earlier p99s of seconds again, so that they had the same cause is an inference: they came with load averages of up to 864, against 127 here.

**The decision.** Each real device has a disk to itself. So on one machine the devices' folders are now in memory, and the servers keep the disk. Each phase also reports its `strain`: late timers, slow syncs, stolen time and dropped packets, for each role.

## The question for many machines

A tenth of the size has a tenth of the strands, sessions and payments on each of three hosts, and 110,000 real devices need 250 GB. So one machine can't say:
do twelve hosts of two cores, with 6,250 strands each, answer 6,000 payments a second within the targets, and through each failure? If not, what runs out first?
The smallest cluster has 44 machines: a host or relay on each of 24, with spare cores for the tunnels that carry its packets, and 20 of 8 cores and 32 GB for the devices.
