# Filling a path whose delay wanders

## The problem

A copy got [3 to 4% of what TCP with BBR gets](measuring-copies.md) on `lte` and `3g`. Bulk took any 3 ms over the shortest round trip for its own queue, and those links wander by 25 and 200 ms. That one threshold both found the path's rate and protected payments.

## The decision

Two rules do those two jobs.

- **A window is the delivered rate, times the shortest round trip and an allowance.** Only the best of many rounds can shrink it. It needs no cycle of probes, as BBR does: while a round trip is shorter than the allowance, the same window shows a higher rate. All three channels use it.
- **All of a device's bulk shares one budget,** which is cut only when every packet is late, live ones included. One packet that was not late clears the device's link, however the other paths wander.

## Against LEDBAT++

`go test ./internal/network/mesh -run MeasurePaths -v -path-seeds 3` runs real meshes and a relay for 30 s on the virtual clock. Each cell is the share of the link that carried messages, of which headers leave 91%, and then the ms added to an echo's median and p99. All are the worst of three seeds.
The p99 is left out where loss makes it noise. LEDBAT++ (33968606) was written from memory of its draft, and not tuned. It has the same budget and the same tolerance of random loss.

| Path | As it was | LEDBAT++ | Delivered rate |
|---|---|---|---|
| `lte` | 14%; 2; 2 | 19% (else 80); 35; 308 | 86%; 23; 84 |
| `3g` | 5%; 8 | 23%; 34 | 62% (else 82); 108 |
| A feed over `3g` | 12%; 4 | | 81%; 200 |
| Steady, 20 Mbit/s | 88%; 1; 12 | 85%; 58; 204 | 89%; 14; 56 |
| Four copies fill a donor's uplink, and another device asks | 87%; 2; 33 | 87%; 2; 95 | 88%; 0; 11 |
| The same, all on `lte` | 31%; 1; 41 | 81%; 31; 295 | 83%; 6; 96 |
| Ten donors to one phone on `lte` | 53%; 3; 62 | 84%; 54; 423 | 88%; **78; 220** |
| Nine flows fill a relay that was not told its rate | 84%; 4; 57 | 86%; 71; 164 | 87%; **61; 192** |

These paths were first run after both rules had been written. The last column is after later changes, of which two were made for the rows marked *.

| Path | As it was | LEDBAT++ | Delivered rate, at first sight | Now |
|---|---|---|---|---|
| Wi-Fi with stalls of up to 150 ms | 67%; 2 | 80%; 51 | 83%; 25 | 82%; 23 |
| Slots of 20 ms | 87%; 0 | 81%; 25 | 86%; 0 | 86%; 5 |
| Low orbit: a new delay every 7 s | 24%; 2 | 81%; 52 | 79%; 18 | 79%; 19 |
| A cell whose rate changes eightfold | 2%; 2 | 46%; 12 | 68%; 18 | 73%; 23 |
| Geostationary | 32%; 0 | 54%; 0 | 76%; 130 | 75%; 130 |
| 250 kbit/s, wandering by 500 ms | 9%; 0 | 20%; 76 | 67%; 381 | 68%; 414 |
| 10% random loss * | 4%; 0 | 6%; 0 | 23%; 0 | 87%; 27 |
| A buffer of 4 ms * | 67%; 0 | 47%; 0 | 54%; 0 | **61%**; 0 |

A fixed target of 60 ms is too much for `lte` and too little for `3g`.

## With real programs

`strandlab copy` at full size, with the rules of b3faaf9d: three rounds for each of three seeds, with data in memory, on cores that builds and tests overloaded. No audit found anything.

| kB/s in each round | Seed 4 | Seed 5 | Seed 6 | TCP with BBR | Added median; p99 |
|---|---|---|---|---|---|
| `lte` | 3,182, 3,041, **2,140** | 3,167, 3,119, **1,964** | 3,196, 3,133, **1,411** | 3,404 to 3,465 | 25; 85 ms at worst |
| `3g` | 192, **169**, 181 | 182, 180, 178 | 173, **168**, **171** | 201 to 217 | 76 ms |

So `lte` had 89 to 94% in six rounds, and 41 to 62% in the last of each seed. Those three ran at one moment, when another run on the same cores stalled too. Earlier builds had such spells as well, at 65 to 77%. We blame the wait for a core, which the kernel's TCP doesn't have.
`3g` had 79 to 94%. **By the worst round, both miss 80%.**

That spell didn't come back in the [review](#what-a-review-changed), whose cores were no quieter. Side by side, four rounds on `lte` gave 82 to 95% before its changes and 85 to 93% after, and two on `3g` gave 86 and 93%.
Nine rounds of 20 s, in which the start counts for more, gave **79** to 91%. Joining 300 MB over loopback took 5.3 s beside eb08aa41's 5.4, with both short of cores.

On a quiet machine, with one round of 25 s for each of three new seeds, and the two builds in turns, both met it:

| Share of TCP | eb08aa41 | d92ff94e | What d92ff94e adds to the phone's payments: median; p99 |
|---|---|---|---|
| `lte` | 37, 44, 18% | 92, 97, 93% | 16 to 18; at most 11 ms |
| `3g` | 10, 8, 7% | 82, 89, 88% | At most 72; 390 to 562 ms |

## What it costs

- Where the bottleneck is not the sender's own link, a copy now keeps a queue of a fifth of the round trip, where it kept 3 ms. Many flows keep [more](#what-a-review-changed). A relay that is told its rate puts payments first anyway.
- The budget covers only what a device sends. Nothing yet bounds what several donors send to one phone.
- A live flow can't show a queue that is shorter than its own wander. With no steady peer, the budget acts late: one run in eight of 15 s added 28 ms to the median.
- When a cell's rate falls eightfold, the queue takes some rounds to go, and the p99 rises by up to 750 ms.
- Flows from different machines empty a queue together only as far as their clocks agree. Ten whose clocks differ by seconds keep 170 to 260 ms, and up to 580 after two minutes.
- A member that delays its own acknowledgements looks like a queue at the donor's link. One steady peer clears that. With none, it held a copy on `lte` to 77% of the link, and one on `3g` to 15%, at worst.
  A member that claims to have held them back can also switch the budget off, and widen its own window, as in QUIC.

## What a review changed

A second model read these rules, and ran many sessions over shared links in one goroutine (`session/commons_test.go`), where clocks can differ and a seed always gives the same run.
These are the medians of a shared link's queue, over three or four seeds, or the share of it that was used. One flow keeps 13 ms.

| | Before | After |
|---|---|---|
| Ten donors | 22 to 89 ms | 20 to 21 ms |
| Their clocks up to 200 ms apart | 61 to 336 ms | 24 to 25 ms |
| Up to 8 s apart | 240 to 316 ms | **165 to 257 ms** |
| Three such donors, with three copies each | 69 to 130 ms | Under 35 ms |
| Thirty copies through 16 Mbit/s | 139 to 284 ms | 44 to 64 ms |
| A policer; a buffer of 4 ms; acknowledgements in bunches of 40 ms | 58%; 52%; 81% | 92%; 71%; 85% |

The first table's bold cells include the seconds in which the flows start. Their medians fell from 78 and 61 ms to **53 and 40,** and their p99 is still 190. So that regression is smaller, but not gone.

- **A latecomer took the others' queue for its path,** and so paused too briefly to learn better. The others shrank to nothing, and then took the queue for their path too. Now a flow whose shortest round trip has just moved pauses for a whole one,
  a shrunken one waits for two pauses, and a delay that the window keeps on purpose raises no baseline.
- **One overflow cut a window twice,** since the next round's losses came from before the cut.
- **Three losses by chance could end a start on `3g`.** In 300 runs of 15 s, the worst used 28% of the link. A cut is now undone if the next round loses little: 52%.
- **A short packet crosses a slow link sooner,** so every full one seemed queued. At 32 kbit/s, a window's own overflows also came to pass for random loss.
- **The budget took a queue for noise after two cuts that had cut nothing,** and blamed bulk for the feed's own bursts, and for packets that left before any bulk did.
  It also passed a known capacity every three seconds. Beside a bursty feed, the p90 wait fell from about 13 ms to 7.

| Also tried | Result |
|---|---|
| A third of the allowance on a steady path | Ten flows kept 11 ms and one kept 4, but it used 88% of the link for 98%, and 76% in low orbit |
| Shrinking after three level rounds, not sixteen | Bunched acknowledgements: 71% of the link for 81% |
| Pausing every 2 s until the baseline is sure | Less queue among thirty flows, but 74% of a geostationary link for 88% |
| No packet of a burst is a witness | Too few were left, and the p90 beside a feed rose to 16 ms. The burst's own wait is subtracted instead |
| No second start for a large window | Bunched acknowledgements: 69% |

These held: a payer on `3g` left another's copy 95% of its link, a donor frozen for a quarter of the time used 88%, and a gigabit link was filled. By reading, a clock that jumps or sleeps moves only one pause.
Next to try: pausing by the receiver's clock, which its greeting carries, and a gentler start for a flow that meets a queue.

## What failed on the way

| Attempt | Result | Instead |
|---|---|---|
| BBR's way to find the shortest round trip again: halve the window 5 s after it was last seen | Each latecomer took the others' queue for the path. Ten donors added 660 ms | All pause at the same moments of the wall clock: about 50 ms |
| A budget that believes any late live packet | One payer on `lte` held another phone's copy to 17% | Each flow learns how late it can be while the link is clear: 82% |
| Cutting the budget for every queue | On real cores it was cut every two seconds, and a donor ran at about four fifths of its link | A brief queue is only drained. On the virtual clock, 83% became 88% |
| Going back above the old rate, once cuts had not cured a delay | That made a real queue, which then passed for noise too | Go back to just below it |
| Counting every cut before the rate is regained as a failed one | No gain on a busy donor, and twice the delay beside a feed | Undone |
| One end to a window's start | A spell of delay ended it at 13 packets, and a real copy on `3g` got 42% of TCP. The virtual clock had hardly shown it | It starts again when it has outgrown that size, and a small window goes on growing through a spell |
| Asking the donor for four round trips of work ahead | 800 ms of work on a link with no loss | Only as much as a loss has lately held replies up |

## Differences from RFC 9002

Three are mended. A new path is measured afresh. Timeouts on a path that has not been measured don't collapse the window. And an acknowledgement that was held for seconds by a fast clock no longer counts as a round trip of seconds.
A peer that overstates its delay still shortens the base, but now for three epochs and not for good. Finding losses by count would save an eighth of a round trip, and was left. So was acknowledging a gap among packets that want no acknowledgement, which reports a lost payment early.

## Tests that changed

- `TestBulkOnALongPathIsNotHeldDownByAWanderingDelay` was expected to fail. It now demands 80% of the link, where its line was 50%.
- The order of durations had `BulkQueue` below a relay's `ShedStep`. The 3 ms is now the budget's `OwnQueue`, which takes its place there. A lone flow with no live traffic beside it no longer slows before a relay sheds it.
- `TestEachMessageArrivesWholeAndAtMostOnceWhateverThePathDoes` names the two lanes that promise order. It had come to include the new forwarding lane, which promises none.
- `TestPagesGoUncompressedOnlyWhenWorkersAreScarce` has a third case.
- The new `TestTransfersFillWanderingPathsAndSparePayments` first held a full donor with only `lte` peers to 10 ms. The design doesn't give that, as above, so its peers are now on broadband. That is a weaker case, and [has been restored](changed-tests.md#copies).
