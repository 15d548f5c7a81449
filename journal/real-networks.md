# Believing the right signs on a real network

Field tests of the fifth release, run by a model in closed namespaces, found the faults below. In each, the code took a handy sign for the thing itself. [Names](relay-names.md) have their own entry.

## Hearing is not reaching

With only outgoing UDP blocked, callers' resends kept arriving, and each put TCP off. A strand's only server was away for 77 to 84 s. Now only the answer to a ping shows that a way works, however late it is, and the same case takes 6 s, as a block in both directions does. A phone that was on a direct path takes 6 to 12 s for either, where it took 21 s for the one-way block. The fifth release had the same spread for a block of both.

**Cost.** A relay so overloaded that it answers no ping for 5 s, while it still forwards, now draws TCP dials. Sending keepalives by the last answer too was passed over. It would add pings to every lightly used connection, and 32 packets or a missed acknowledgement already cause one.

A second model measured that on CI's pulse, six times the load on three relays of 1 Mbit/s, with this rule switched on and off in turn. The machine was busy with other tests.

| | Off, nine runs | On, nine runs | On, with the longer wait, four runs |
|---|---|---|---|
| TCP connections in the pulse | 388 to 684 | 414 to 592 | 494 to 515 |
| Goodput in it | 7 to 18% | 9 to 16% | 10 to 15% |
| Runs with under 90% goodput in the next phase | 1 | 4 | 0 |
| Streams taken up by a phone that still heard the relay, in five runs | 2 to 8 | 14 to 19 | Not counted |

So the rule adds about ten streams to 450, which the spread hides. Nine dials in ten come from phones that hear nothing at all, as before. Hosts took up streams in one run of five either way. The slower recoveries are too few to prove a cost, but they point to one.
So a device now waits 20 s, and not 5, for a relay that it hears while another answers its pings by UDP. A block of outgoing UDP silences all, and is found as soon as before, unless it is for one relay alone. That last column ran on quieter cores, so it shows no gain by itself.

## A drop is not an overflow

Linux adds bad checksums to the count in `SO_RXQ_OVFL`. Overflows excuse loss, so a router that spoilt large packets kept a phone from TCP for good. The join now takes 13 s, as when they are dropped.

| Option | Verdict |
|---|---|
| `RcvbufErrors` in `/proc/net/snmp` | It covers every socket of the machine |
| Ask the kernel how full the buffer is | After a read of trains it is empty, and before each read it is one more system call |
| Believe the count in a full batch | A packet bears the count as of its arrival, so the news often comes alone, after the backlog |
| **Believe it if the packet before ended a long backlog** | Chosen. It needs no system call. Long is an eighth of the buffer, since a card may charge a page for a tiny packet |

## A refused train is not a lost one

Under an MTU of about 1,180 the kernel splits a packet but refuses a train. 20 MB took 88 to 100 s, and now takes 1 s. The train is sent again singly, and its host is remembered for up to a minute, in a fixed table that exists only after a first refusal. Switching trains off for the socket would let one narrow path slow a whole relay.

## A machine's addresses

One list serves both a relay's guess and a device's offers: first the addresses from which the machine would send to the internet, then public ones, then the rest, and none of an interface that has no carrier. Ranking by kind alone would let a laptop's old IPv6 addresses crowd out its local IPv4 one. A relay takes public IPv4, then public IPv6, and warns unless it had the first. The carriers' range, which overlay networks use too, is not public.

A device reads the list when it wants a direct path, at most every 5 s, and a change ends its waits after failed punches, which grow to ten minutes. A reading takes 0.07 ms, or 3.5 ms with 200 interfaces, under the mesh's lock. Following the kernel's notices would need code for each system, and would wake an idle device.

A device with a fixed `--listen` port offers that at its public address too. On Linux it also answers from the address that was called. That adds about 1 µs to a round trip of 14 µs over loopback, in four noisy pairs of runs on a busy machine.

That had a fault. Once a machine lost the address that was called, the kernel refused all that it sent on that path. With the relay down too it stayed cut off, where it used to be back in 11 s. A packet whose source is refused now leaves from the default address.

**Left.** Other systems still answer from their default address. A device learns its public IPv4 address only from a relay that it reaches by IPv4.

**A wrong guess.** The first two tests of narrow links passed on the old code, in 7.5 s. The count of resent bytes was blamed at first. But their path led through a relay, which lets a device escape to TCP. The test now blocks that.
