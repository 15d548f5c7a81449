# Measuring what a payment costs small hosts

## The problem

A prototype had shown that three one-core hosts of 2,500 strands carry a fraction of what PostgreSQL does. That took a patched lab with no audit, hosts pinned by hand, and windows that ended
before the hosts had written their pages. A rebuilt hot path needs a yardstick that putting work off can't flatter. That is `strandlab density`.

## Choices

| Question | Chosen | Instead of, and why |
|---|---|---|
| When does counting stop? | At least 35 s after the last answer, and then once the servers are idle | With the load: that leaves out 0.34 to 0.38 ms of 2.9 to 3.2, at 400 a second |
| And if they are never idle? | After the last answer, only usage beyond that at rest counts | Counting all of it. With subscribers that gave 6.33 ms, of which 3.27 came in 95 s of waiting. It is now 3.24 and 0.19 |
| PostgreSQL's deferred work | A checkpoint on all three after each load | Waiting five minutes for its own. So it logs whole pages more often than it would in service |
| Who pays? | 50 embedded devices with no copies | One device with every copy: its feeds would count, and a frame for each peer would batch far better than in life |
| When is a host confined? | From its start | After the strands are made, which is quicker. But a host may count its cores only once |
| PostgreSQL's tables | Shared, with READ COMMITTED and one round trip. The ledger's primary key is the payment's key | A schema for each strand, or SERIALIZABLE. It should have its best case |

The comparison favours PostgreSQL in having no delay, encryption or table of keys. It favours Strandline in one way: the kernel's work on an arriving packet is charged to the lab's wire,
while on loopback it is charged to the sender. Kernel threads count for neither.

## The kernel's count of written bytes is not what reaches the disk

We took `write_bytes` in `/proc/PID/io` for bytes written, and the target of 30 kB was set against it. Then PostgreSQL scored 790 kB for one payment.
The kernel charges a whole folio of the page cache whenever a clean one is dirtied, and this ext4 uses large folios. Writing 500 bytes and syncing, 500 times,
was charged 4.6 kB each in a file that had been filled in pieces of 4 kB, and 86 kB each if the pieces were 128 kB or 2 MB.

| kB for a payment, on a block device of the run's own | Charged, at 400 a second | Written by the device | Charged, at 2,000 | Written |
|---|--:|--:|--:|--:|
| Strandline | 171 | **42** | 91 | 22 |
| PostgreSQL | 507 | **24** | 484 | 17 |

So the scenario gives both, as `disk_kb` and `device_kb`. Judge wear by the second. A log that is filled with zeroes in large writes would score badly on the first, and cost the disk nothing more.

## The baseline

At 06a2101f, with `--rounds 1 --rates 400,2000 --duration 20s --trial 8s`: one round in place of three, and shorter loads. Usage at rest was not yet subtracted.
It had six cores of a 32-core virtual machine whose other cores were busy, and builds may at times have strayed onto those six. Seeds 1 and 2 shared their disk with that work. Seed 3 had ext4 on a loop device in memory. No audit found anything.

| | Seed 1 | Seed 2 | Seed 3 | Worst ratio | Target |
|---|---|---|---|--:|--:|
| ms at 400 a second: Strandline; PostgreSQL | 2.92; 0.88 | 2.90; 0.84 | 3.22; 0.90 | 3.6 | 1 |
| ms at 2,000 | 1.37; 0.45 | 1.36; 0.58 | 1.71; 0.61 | 3.0 | 1 |
| Goodput at 2,000 | 86%; 87% | 89%; 100% | 69%; 100% | | |
| Capacity | 1,333; 8,267 | 1,333; 9,149 | 1,205; 8,267 | 0.15 | 2 |
| Strandline's kB charged, at 400; 2,000 | 156; 73 | 128; 78 | 171; 91 | | 30 |
| The relay's kB, at 400; 2,000 | 3.4; 2.8 | 3.3; 2.8 | 3.4; 3.0 | | |

- PostgreSQL's 87% came while other work was writing 600 MB a second to the disk.
- 2,000 a second is beyond Strandline's capacity, so that cost includes refusals and repeats.
- The prototype's rig had found 1,600 to 2,000. That was the most answered, not 99% within a second. The edge is ragged: one trial had 98.9% at 2,000, and a later one 71% at 1,476.
- Both systems fail with cores to spare, at 2.1 to 2.5 of three. The lab and the relay used 1.1 to 1.6 of theirs. To offer twice PostgreSQL's rate they will need about a dozen.
- With `--subscribers`, in one run on busy cores with its data in memory, a payment cost 3.24 ms and 5.1 kB relayed at 400 a second, and the capacity was 1,220.
  **With no payments at all, 2,500 live queries kept the hosts at 0.27 of a core and the relay at 460 kB a second,** 95 s after the last one. We did not trace why.

With a planted lost payment in PostgreSQL, and half a payment in Strandline, the audits of all three replicas, the balances and the live query each reported it.

## The roofline

Three cores give 3,000 ms a second. Twice PostgreSQL is about 17,000 payments, so **a payment may cost 175 µs over all three hosts, or 140 if a fifth of the cores stays unused,** as it does for PostgreSQL.
The steps below are from the earlier profiles, of 81810f18 and of the prototype, at saturation. They were not measured again. The floor is an estimate.

| µs for a payment | Strandline | Prototype | Floor | Why |
|---|--:|--:|--:|---|
| The payment's SQL | 94 | 33 | 33 | Run once, on the leader |
| Sequencer and its SQL; borrowing a connection | 176 | 27 | 11 | The key is one more insert beside three statements |
| Delta and checksums | 23 | 13 | 13 | Each touched page is compared and hashed |
| Raft and its wrapping | 289 | 32 | 10 | Four messages, at a few µs each |
| Log | 237 | 10 | 5 | Three appends of 450 bytes, and 0.03 syncs |
| Apply and checkpoints | 89 | 13 | 13 | |
| Sockets | 84 | 11 | 11 | 1.7 full packets |
| Sessions, crypto, probes | 147 | 10 | 5 | About 2 kB, sealed twice and opened twice |
| Collector, scheduler, feeds | 249 | 13 | 0 | |
| All | 1,400 | 162 | 100 | |
| Payments a second on three full cores | 2,100 | 18,500 | 30,000 | |

So the target is within the hardware, but at 1.4 to 1.75 times the floor. The prototype with keys and feeds took 240 µs, which gives 1.4 times PostgreSQL at best.

At 400 a second nothing shares a sync or a packet. A write and its sync took 56 to 69 µs of processor here, in a hot loop, and the prototype spent 0.4 ms on two syncs and eleven packets with cold caches.
With the 0.1 ms above, the floor is about 0.5 ms, against PostgreSQL's 0.87 and our 3.0.

The disk's floor at that rate is a 4 kB block for each of two or three syncs, so 8 to 12 kB. The pages come on top: a payment that is alone in its strand until the checkpoint dirties six or so on each host, which is 74 kB.
So 30 kB needs pages to wait for several payments. At 17,000 a second each host logs 8 MB a second, and the relay sends about 2 kB a payment, or 270 Mbit/s. Neither bounds this machine.
