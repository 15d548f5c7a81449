# Starting in a browser

## The problem

With a quarter of a core, [the wallet](browser.md) took 9.8 s to a first payment against a target of 8, and 5.9 s on a later visit against 3. With Chromium 156, on two cores of a busy AMD EPYC, it took 10.3 to 11.1 s and 6.5 to 6.8 s.

A later visit takes four times the processor time of the page's process, so round trips hide behind the throttle, and 3 s allow 750 ms. A traced one used 1,550, and 700 of those went to V8's optimising compiler, on 38 functions.

V8 gives each function a budget of 13 million bytes. A turn of a loop costs the loop's length in machine code, and a return costs all the code before it. Go makes every jump a turn of one loop around the whole function.
Its functions are also large: protobuf's `fieldCoder` becomes 90 kB, so 150 calls can use up its budget. The dearest function took 78 ms to optimise.

**The floor.** With that budget raised out of reach by a flag, which no page can set, the visits took 6.3 and 2.6 s. The download is 3.0 s of the first.

## Options

`web/bundle/internal/relink` now rewrites the linked program. Each row is one run, unless it gives a range. Runs of one build differ by a tenth or more, as other work on the machine comes and goes.

| Program | Download, MB | First visit, s | Later visit, s | Its background threads, ms |
|---|---|---|---|---|
| As Go builds it | 3.97 | 10.3 | 6.5 | 849 |
| With its 100,000 data segments joined, as in all below but the next | 3.86 | 8.9 to 9.7 | 5.2 to 5.8 | 695 to 772 |
| As Go builds it, at a quieter moment | 3.98 | 9.4 | 5.8 | 759 |
| Jumps forwards go straight to their targets | 3.66 | 7.5 | 4.4 | 506 |
| And jumps backwards go round loops of their own (35e9fe3c) | 3.69 | 7.6 | 3.8 | 336 |
| And functions are cut into pieces of 4,000 bytes | 3.71 | 6.6 | 3.0 | 167 |
| Of 2,000 | 3.68 | 6.8 | 3.1 | 180 |
| **Of 1,000**, six runs | 3.76 | 6.4 to 7.0 | 2.4 to 3.1 | 103 to 138 |
| Of 500 | 3.86 | 6.8 | 2.8 | 112 |
| Of 1,000, built without inlining | 3.34 | 6.6 | 3.1 | 125 |
| **Of 1,000, with regular expressions compiled at first use**, four runs | 3.74 | 6.4 to 7.8 | 2.1 to 2.9 | 88 to 138 |

- Joining the data saves 0.12 MB, and no time that shows.
- Compiling the expressions was 28 ms of the program's 477 in a profile. In alternating runs the gain was within the noise.
- Without inlining the download is smaller, but the worker used 451 ms against 330 to 410, and the later visit has the less room.
- Generated code in place of protobuf's and JSON's reflection was not tried. It would have changed every device's wire code, and left the runtime's large functions, such as `selectgo`, as they were.

V8 now optimises 16 functions in 35 ms, mostly field arithmetic and the allocator. The rest of a traced visit of 800 ms, before the expressions were put off:

| Work | ms |
|---|---|
| The page, its painting, its messages and the service worker | 260 |
| Compiling 3,600 functions and pieces when first called | 180 |
| Running the program, and starting the worker | 190 |
| Receiving and validating 16 MB | 100 |

## Two machines disagree

`web/check.sh budgets`, unchanged:

| Machine | Commit | First visit, s | Later visit, s |
|---|---|---|---|
| Two cores of the busy one | 8946a050, two runs | 10.5, 11.1 | 6.6, 6.8 |
| | This work, just before it landed as 19ff4e09, six runs | 6.0 to 6.5 | 2.4 to 2.7 |
| All 32 cores of an idle one, in turn | 8946a050 | 14.5, 12.3, 12.9 | 12.8, 7.6, 10.1 |
| | d7cdf7ea | **10.1, 8.0, 9.6** | **4.7, 4.3, 6.3** |

The gain is about the same on both, but the second misses both targets, and the old program is slower there too. The cause is not known.
One guess is that Chromium starts more threads on more cores, and the throttle charges each for every stop. To tell, run it there under `taskset` with 2 cores, and with a phone's 8, and list each thread's time.

On the second machine, at d7cdf7ea and with the profiles on ext4, 1,000 kills lost, doubled and reordered none of 25,431 writes.

## What it costs

A jump between pieces carries the registers through globals. Go's own benchmarks, warm in Node.js 20, one run each on a busy machine:

| Benchmark | As built | Relinked |
|---|---|---|
| Decoding JSON, ms | 140 | 191 |
| Signing with Ed25519, µs | 184 | 228 |
| Sorting, µs | 41 | 40 |
| Sealing a packet, µs | 10.6 | 10.1 |
| SHA-256 of 8 kB, µs | 104 | 57 |

The rewriter depends on the form of the code that Go's assembler writes. It fails the build on a branch that it doesn't understand, and a test fails if it no longer recognises most functions.
Go's short tests of 18 standard packages, `runtime`, `reflect` and `syscall/js` among them, pass when relinked.

## Wrong guesses

- **The first rewriter ran at once and gained nothing**, and I began to explain that by V8's rules. It had passed over nearly every function, since it didn't expect the two instructions that load the stack pointer. The download's unchanged size should have told me. That is why the test counts jumps.
- I suspected the garbage collector. It doesn't run before the first payment of a later visit.
- WebAssembly's compilation hints could say "never optimise this", but Chromium 156 has them behind a flag.
