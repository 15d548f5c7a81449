# Garbage collection in `node` and `relay`

**The problem.** A node's live heap is small and its turnover high, so Go's default (collect when the heap doubles) should run the collector often.
The same program also runs as a host whose heap is hundreds of MB, where any multiplier is costly.

**Measured.** Three voters, one device and one relay on loopback, 4 threads each; 15,000 one-shot payments from 40 clients; three alternating runs.
The machine's load average was about 100 on 32 cores.

| Setting | Collections on the leader | Collector's share of the leader's CPU profile | Leader's memory, idle and busy |
|---|---|---|---|
| Go's default | 24 to 25 | 2.4 to 5.3% | 42 MB, 62 to 64 MB |
| `GOGC=400` | 6 | 1.2 to 2.5% | 43 MB, 95 to 96 MB |
| A 32 MB ballast | 5 | 1.3 to 2.1% | 43 MB, 95 to 96 MB |

**What failed.** Commits a second and CPU time per commit could not tell the three apart: on the busy machine each varied by half between runs of
one setting. A share of one profile does not depend on the neighbours, so that is the figure above.

**A wrong guess.** The collector was expected to cost a fifth of the CPU. It costs a twentieth at most, so the gain is about 2.5% of the CPU for 32 MB, and only while busy.

**The choice** is the ballast: an untouched 32 MB allocation. It does as well as `GOGC=400` on a small heap, but adds a constant where `GOGC=400` would let a host
with 200 MB live grow to 1 GB. The Go package leaves the collector alone, since that belongs to the application. Setting `GOGC` or `GOMEMLIMIT` switches the ballast off, and `GOGC` all the rest too.

## An idle phone

Of its 43 MB, 31 were pages of the program's own file, which the kernel maps in large runs and can drop at no cost. Of the other 13, only 2.2 were alive in Go's heap.
A quiet node gave memory back only from 64 MB up, and the phones' library never did. Both now do from half of what is alive, which brought those 13 MB to 9. The lab's phone calls what the library calls.
Telling the kernel to unmap the program's pages would lower the figure by far more, but free nothing, so it was not done.
At efb1551, `strandlab idle-phone` with seeds 7101 to 7103 gave 40, 40 and **41** MB, against a target of 40.

## Collections that hold nobody up

**The problem.** [At full size](where-the-time-goes-at-full-size.md), 97% of the slowest payments met a host's collection, though those took only 6% of the cores.
A smaller heap alone would not cure that. With garbage in proportion to what is scanned, collections get shorter and more frequent, and as many payments meet one.

**A host in miniature** showed why they hurt. It has three million linked objects, and takes 1,000 requests a second over UDP. Each passes three times through one loop, with a timer and a sync of 1 ms in between, and allocates 36 kB.
Each row is one run of 20 s on a busy machine. The figures are the median and the p99, in ms, of requests that met a collection. The others took about 4 ms.

| | One core | Two cores | Seconds of assisting: one core; two |
|---|---|---|---|
| The runtime starts each collection | 352, 726 | 7.8, 57 | 2.1; 0.4 |
| | 559, 865 | 11.9, 77 | 2.4; 0.7 |
| | | 178, 1,533 | 2.3, on two |
| **The program starts it, far below the runtime's goal** | 12, 37 | 6.5, 27 | 0 |
| | 13, 51 | 6.2, 23 | 0 |
| | 19, 164 | 7.1, 25 | 0 |
| | | 10.3, 159, with tracing on | 0 |
| That, and a descriptor that ticks each millisecond | 15, 105; 19, 95 | 5.9, 26; 6.8, 26 | 0 |

**It is the assists.** The runtime starts as late as it dares, and counts on idle time that a host may not have. Whoever allocates must then mark, and on a host that is the loop: a step of 110 µs took 380 to 410.
The loop falls behind for the whole collection. So a large heap's goal is now three times what it is allowed, and the pacer calls `runtime.GC` when the allowance is used up (a4a11423). The goal still fits in half of the memory.
`GOMEMLIMIT` used to switch the pacer off, and the manual told hosts that are short of memory to set it. It now only leaves out the ballast.

**What failed.**

- We expected late timers, since an idle marker looks for packets and not for those. The ticking descriptor would cure that, and gained nothing.
- Four threads on one or two cores, so that one marks and the rest are free: idle markers take the rest too. The median was 440 to 850 ms, with the loop about three quarters full.
- **A loop that is that full still falls behind,** early start or not: 377 ms on two cores, against 406. Marking takes a quarter of every thread, the loop's included. So a host needs that much slack, and less to mark.
- A third round of runs shared its cores with a compiler, and every variant that it reached took seconds. Those are left out above.

A busy host now gathers three times what it scans, where it was five. By arithmetic that adds about 0.05 ms to a payment at full size, and saves twice the scanned heap.
No real host was compared with and without the early start alone: one small enough for four cores marks for a sixth of a second.
