# A device in the browser

## The problem

An invitation was useless without an app, and nobody had built one. [The light device](light-device.md) built as WebAssembly, but had no way to a relay, no storage and no live queries.

## Choices

Only the chosen options were built, except where a failure is described below.

| Question | Chosen | Passed over |
|---|---|---|
| The way to a relay | Its TCP stream, in a WebSocket. Browsers wait in the same lobby as other streams | WebTransport needs UDP, and its pinned certificates last two weeks |
| ACME | CertMagic, which can certify an IP address. Only the command links it | `autocert` |
| Relays that take no browsers | The browser leaves them out of its lists. Rendezvous hashing keeps the order of the rest | Letting each time out |
| Storage | IndexedDB, with a strict transaction for each batch and a mirror in memory | Files would need a log format of our own. Relaxed transactions have no promised order on disk |
| Tabs | A Web Lock chooses one to run the worker. Another steals it after four unanswered pings, and a fence in the database stops the old worker | Giving up the lock when hidden would restart the device at each change of app |
| Values | `syscall/js`, and structured clones between tabs | JSON would need a codec on each side for blobs and 64-bit integers |
| A wiped browser | A link that adds a device, made beforehand or by an admin | Recovery keys for all members. They also authorise `recover`, and every outline lists them |

## Live queries

All of a device's live queries are one remote read, which a voter holds back until a result differs on its own replica. It then runs the read fresh, as any other.
So holding decides only when an answer comes, and no new rule is needed for the answer to be right, or for a removed device to get none. One read also puts all kept results at one position.

The costs are that a change runs the queries twice, and that any commit runs them once, whatever table it touches. Those looks rest for four times as long as they took, times the number that are resting.
**Many browsers on one busy strand have not been measured.** They all hold their reads at the leader.

A kept result could have been older than a one-off read that the page had shown. So such a read now waits until the kept results have caught up, on disk.

## What failed

- **A tab's life was first shown by a Web Lock of its own.** After the site's data was cleared under a running page, the new worker dropped that tab's calls, and they hung. It seems that Chromium gives later contexts new locks. Tabs are now known by their pings, and one that was forgotten is told so.
- **About one page load in twelve lost its first call.** The worker said by `postMessage` that it had started, and the call was broadcast before the worker's new channel had connected. It now says so through that channel. A test loads the page 25 times.
- **The first test of the fence passed without it.** The frozen tab's worker went on answering, so no other took over. The test now waits for that, and looks at what becomes of the old worker's write.
- **Go's bridge drops a byte order mark** at the start of a string, by its use of `TextDecoder`, so one more is put before it.

## What a slow phone waits for

`web/check.sh budgets` pays from the wallet over 10 Mbit/s with a round trip of 60 ms, with the page's whole process held to a quarter of a core. Chromium's other processes are not held.

| | Target | Three runs on six quiet cores |
|---|---|---|
| Download, MB | 5 | 4.0 |
| The process's anonymous memory at its peak, MB | 200 | 178 to 181, and 131 to 135 on a later visit |
| From the link to a first payment, s | 8 | **9.3 to 9.8** |
| To a payment on a later visit, s | 3 | **4.9 to 5.9** |

**The first throttle met both times, at 6.4 and 2.9 s, and was wrong.** It stopped the process for three quarters of the time, but the kernel's counts showed that it got 38% of a core.
The present one goes by those counts. It errs the other way, since each stop costs every thread some time, which is charged: with bursts of 10 ms in place of 25, on crowded cores, the times were 13 and 11 s.

Three seconds allow 750 ms of processor time. A traced later visit used about 1,250:

| Work | ms |
|---|---|
| V8's optimising compiler, on 45 functions | 490 |
| Compiling 2,550 functions when first called | 160 |
| Validating and receiving the program | 90 |
| The rest of the worker | 260 |
| The page | 160 |

V8 optimises any large function that has been called some hundreds of times, and most of these never run again. Of that compiler's time, roughly a third goes to protobuf's setting up of its tables, a fifth to `encoding/json` reading the outline, and a tenth to compiling regular expressions at start.
I guessed that V8's cache of compiled code would spare later visits. A third visit was no faster than the second, with the program served by the service worker.
[Starting in a browser](browser-start.md) says how both times were then cut.

## Kills

`KILLS=1000 web/check.sh kills` has ten browsers queue numbered writes from two tabs each, offline for about a third of the time. In turn the hosting tab is closed, the pages' processes are killed, and the whole browser is.
None of 22,126 confirmed writes was lost, doubled or reordered. The profiles were in memory, so this says nothing of power cuts.
