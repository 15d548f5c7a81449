# The lab

## Delay without netem

The kernels that we run on have no netem, fq or etf, and nftables can't queue. A relayed commit crosses the lab eight times, and its target is 25 ms above the floor, so
an error of a millisecond at each crossing would use a third of the margin. The earlier spike looped packets through one TUN device in a middle namespace with `time.Sleep`:
0.8 ms late at each crossing, on one goroutine.

We gave each host its own TUN device and made `strandlab` the whole network between them. There is no middle namespace, and delay, loss, caps and partitions are a few lines
of Go rather than four kernel features. The threads that carry packets ("wires") wait with `ppoll`, because `epoll_wait` and Go's timers round up to a millisecond.

`BenchmarkWire`, 300-byte packets between eight pairs, two runs each, load average about 5 on 32 cores. Lateness includes the receiver's wake-up.

| Wires | At 100,000 packets/s: cores | late, p50 | late, p99 | At 300,000/s |
|---|---|---|---|---|
| 4, napping 150 µs after a busy round (bd18c9a) | 0.9 to 1.0 | 0.5 to 1.1 ms | 5.6 to 5.8 ms | 20% lost |
| 4, no naps | 1.3 to 1.4 | 0.07 ms | 1.0 to 3.0 ms | 11 to 14% lost |
| 7, no naps (302ba8e) | 2.8 to 3.0 | 0.1 ms | 1.6 to 1.7 ms | none lost, 4.2 cores |
| 7, napping while 100 packets are in flight | 1.7 | 0.15 ms | 0.8 to 1.0 ms | none lost, 3.1 cores |

We first blamed the naps for the lateness, and removed them. That was wrong. Hosts were dealt to wires in turn, and the benchmark makes senders and receivers alternately, so two of the four
wires carried everything. With the load spread, most of the cost turned out to be waking (about 20 µs in this virtual machine, against 8 µs to move a packet), and naps halve it.

## Namespaces without names

`ip netns add` leaves a mount behind after a crash, and needs a naming scheme and a sweeper. A namespace that is held only by a descriptor needs neither, and
`nsenter --net=/proc/PID/fd/N` still lets an outside tool start a process in it.

NAT needs no router namespace either. The host translates on its own interface, to a public address that it doesn't own, so an unsolicited packet is dropped before
conntrack confirms it. The spike had found that routers which let such packets take a port make hole punching fail.

To put devices that are embedded in `strandlab` behind a NAT, the program executes itself again in a new namespace and adopts that as a host. Go opens sockets
on any thread, so nothing less than the whole process can be moved.

## Limits that bind

Members pay at equal rates but are paid by Zipf's law, so most balances fall for ever. With one limit for all, declines start at 0% and climb towards 60%, and
the figure would depend on the run's length. Making 3% of payments absurdly large gives a steady share, but then no decision is ever close and a guard never flips.
So only the six members who earn 60 to 100% of what they spend have a tight limit. They live at it, and a unit test holds the share between 1 and 5% for 10,000 and for 300,000 payments.

## An audit that knows the order

The ledger's hidden row id is its commit order. That turns a sum check into a check of strict serializability that takes linear time: each read is compared with the balance at
its place, and each decline with the lowest balance between the last payment acknowledged before it began and the first begun after it ended. `audit_test.go` plants each wrong.

## The peers

The generator reproduces the spike's figures (rqlite 4,877 one-shot against 4,732; PostgreSQL 1,363 interactive against 1,490 to 1,608, at 40 clients). PostgreSQL gets its best case,
two pipelined round trips, and Strandline the same two requests.
