# The transport

This is about the first transport, on QUIC. [circuits.md](circuits.md) says what replaced it.

Figures here come from a shared 32-core machine, often under heavy load from other work. Compare within a table.

## libp2p's wire, without its swarm

The plan was a bare go-libp2p swarm for the legs to relays. An early trial had measured the choices, for a client with one reservation:

| Stack | Memory, QUIC | Goroutines | Round trips to a first answer |
|---|---|---|---|
| `libp2p.New` | 577 KiB | 26 | not measured |
| The same, trimmed | 460-525 KiB | 20 | 12.5 |
| A bare swarm | 250-305 KiB | 16 | 9.4 |
| quic-go alone, with no admission and no TCP | 103 KiB | 4 | 4.2 |

Reading the swarm's QUIC transport settled it. Its listener fixes 256 streams a connection, so a server could have 256 circuits at a relay. It pings every 15 s
from the relay's side, which would wake a phone out of step with the phone's own pings. It hides stream priorities. And it shares one connection among all who hold a key,
which is wrong for a restart or a clone. Only the first two have a workaround, through lending it a transport.

So `internal/leg` puts go-libp2p's TLS identity, multistream and yamux straight on quic-go and TCP. A test has unmodified go-libp2p hosts reserve and talk through the relay,
one over each. We did not build the swarm version to compare. A whole device stack with a reservation and four circuit ends takes 250 KB.

## Our own relay service

The stock service scans every reservation under one lock. In the trial it fell from 508 reservations a core-second to 116 on the way to 15,000, while a service with a plain
map went from 688 to 546. Ours costs 1.3 to 2.5 ms a reservation, nearly all handshake, with no trend up to 3,000.

Under a cap, the trial's FIFO gave live requests 171 ms and per-circuit fairness 3.2 ms. But fairness by circuit rewards whoever opens most, so the unit here is a pair of devices.
Strict priority would let a flood of live traffic starve catch-up until its sessions timed out, so bulk keeps 5%.

## One circuit was not enough

Urgent messages first overtook the feed only in the sender's queue, on one circuit. That is fine without loss. With 1% loss, every lost feed packet held up the answers behind it.
`BenchmarkBusyStrand` times a request and its answer on the mobile profile, beside a feed of 400 entries of 400 bytes a second. The floor is 110 ms.

| Design | Relays | p50 ms | p90 | p99 |
|---|---|---|---|---|
| One circuit (8936e33) | 1 | 143 | 287 | 446 |
| The feed on its own circuit (aeffcfc) | 1 | 116-120 | 150-161 | 213-236 |
| The same | 2 | 117-119 | 146-159 | 225-236 |
| Small messages mirrored (7718595) | 1 | 118 | 150-153 | 186-209 |
| The same | 2 | 114-119 | 122-134 | 163-225 |
| A mock-up: two whole devices send each request, one with no feed | 1 | 113 | 116-118 | 127-139 |

The mock-up promised more than mirroring gave. With one relay both copies share a congestion window that the feed keeps full. With two, a mirror opens only after a loss has been seen.
(Those rows were measured when only the session's own connection counted. Now any of the device's does.)
It stays because it also carries requests past a dead relay with no wait, and costs nothing on a clean link.

The feed itself lags by 0.4 to 1 s at p99 there. quic-go's Reno can't carry much more than that feed at 1% loss and 80 ms, and its controller can't be replaced.

## Noticing a dead path

With libp2p's keep-alives the trial took 45 s to notice a silent relay, or 15 s when tuned. Pinging faster would cost phones their battery. So idle sessions send nothing,
and a receiver acknowledges within 150 ms. Pings from the sender would not do: they queue behind a large message, and a slow upload would look dead.

Silence only makes a session suspect. It keeps reading, and is used again if it answers, so a wrong guess loses nothing. Traffic resumes 0.7 to 0.8 s after a relay or a direct path goes silent.
Messages in flight are not sent again: every protocol above already retries.

**Suspicion fed on itself.** With the machine at ten times its cores, a run of 2,134 devices fell to 2 answers a second, while devices sent 110 Mbit/s and the relays grew from 0.7 to 2.6 GB.
Each slow voter sent its callers through every relay, each lookup dialled all twelve, and each slow dial started TCP too. Since c78dba3 a search asks three working relays at most,
a lookup stops at the first with records, and TCP waits 1.5 s once QUIC has worked. Waits also stretch by four times the lateness of the process's own timers.

At fifteen times its cores, 3,156 devices collapsed again, and sent 147 Mbit/s. The likely cause: once every relay has failed, each device dials them all, over and over.
Now at most two failed relays are dialled at once. A simulated phone on a dead link holds that bound. That was not enough. On the same starved machine, where half of all payments were already missed before the fault, the run still fell to 5 to 8% answered until the load ended.
A profile showed devices with eight connections each, and about a quarter of their time in handshakes. So a peer that proves slow rather than gone now gets more patience, and lookups
ask two relays and verify each record once. The run was no better for it: 8% answered, with about 15 cores to itself. [overload.md](overload.md) has what worked.

## Tests on a simulated clock

Tests with limits of 0.5 to 3 s failed under the race detector on a busy machine. Longer limits would have proved nothing. quic-go runs well under `testing/synctest`, so the same tests,
with the same limits, now use UDP in memory. They take 3 s instead of 20, and can idle for hours.
