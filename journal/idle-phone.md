# An idle phone's traffic and memory

**Decision:** on a metered network, an idle device that nobody needs to call leaves its relays. Elsewhere it keeps pinging, and misses the target of 10 MB a month.

## Traffic

`strandlab idle-phone` watches for three minutes, so it sees the keepalives, 31 MB a month, and none of the checks that come every 20 minutes. `TestTrafficOfAnIdlePhone` watches two hours of the virtual clock, and found 36.

| Option | MB a month | Why not, or why |
|---|--:|---|
| Pings and answers with no contents | 28 | It needs a new relay protocol. Not built |
| The relay calls every 15 s, and the device answers every third | 21 | That too, and a timer for each reservation. Not built |
| Ping every 50 s | 15 | Many NATs forget sooner, and one that keeps its port doesn't show it. Idle devices must also leave a dead relay within 20 s, and a recovery waits no longer for them. Not built |
| **Leave the relays, on a metered network** | 4.6 to 6.3 | Only there do the bytes matter, and such a device already gives nobody a copy |

The first three are by arithmetic. Leaving after a minute unused, and not 20 s, took 8.1 to 8.7. With direct paths allowed, the checks set off hole punching, and it takes 9.2 to 9.5.

The price is that such a phone's first stale read can be 20 minutes old, as after `Resume`. It hears of new relays, a seat or its removal at its next check or use, and a recovery names it as missed. A live query or storage keeps it reachable.

## Memory

The lab's phone has 41 to 43 MB resident, against a target of 30. Only 12 are its own. The rest are pages of the lab's program file, which the kernel maps in runs and can drop at no cost. A program with only the `mobile` package maps 21 as it opens.

One pattern, `[\pL\pM\pN_-]{1,32}`, allocated 1.2 MB in every process as it started, and is now a plain one. Nothing else at the start takes over 0.3.
[Unmapping the program's pages](garbage-collector.md#an-idle-phone) would meet the target and free nothing, so it stays missed.
