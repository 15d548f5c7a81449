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
with 200 MB live grow to 1 GB. The Go package leaves the collector alone, since that belongs to the application. Setting `GOGC` or `GOMEMLIMIT` switches the ballast off.

## An idle phone

Of its 43 MB, 31 were pages of the program's own file, which the kernel maps in large runs and can drop at no cost. Of the other 13, only 2.2 were alive in Go's heap.
A quiet node gave memory back only from 64 MB up, and the phones' library never did. Both now do from half of what is alive, which brought those 13 MB to 9. The lab's phone calls what the library calls.
Telling the kernel to unmap the program's pages would lower the figure by far more, but free nothing, so it was not done.
At efb1551, `strandlab idle-phone` with seeds 7101 to 7103 gave 40, 40 and **41** MB, against a target of 40.
