# Making `no_quorum` final

## The problem

"When no majority is reachable, commits are refused", and a refusal must never commit later. But a device that has sent
a transaction into silence knows nothing: the leader may be dead, or paused with the entry already in its log. It can
only say `unknown_outcome`. Most payments are cold, so the usual way to meet a lost majority is with the first message.

## Options

Times are arithmetic for the broadband profile, with a 40 ms handshake to the relay and a 100 ms floor. Only the last
was built.

| Option | Cold payment | With no majority |
|---|--:|---|
| Put the transaction in the handshake's first flight | about 140 ms | Always `unknown_outcome`, and it may commit hours later. A relay can replay it, and it has no forward secrecy |
| Give it a deadline in the leader's time | about 140 ms | Still unknown: a leader can append it and then pause |
| Believe the relay's "no such reservation" | about 140 ms | Unsafe: a relay may lie, and deliver later |
| The leader confirms a quorum, then the device sends | about 260 ms | Final |
| **The device probes every voter, and sends once a majority names a leader** | about 200 ms | Final |

## Why the probe

The probe is three things that were needed anyway. It is the end-to-end handshake, since it rides in the first flight.
It is the majority's confirmation that the leader is not an ex-voter. And it wakes the group, so that the voters'
circuits and the leader's SQLite connection are open by the time the payment arrives. It leaves 100 ms under the 300 ms target.

A leader heard within the last second is used without a probe. A busy device therefore never pays for it, and a
majority that dies within a second of a device's last commit gives `unknown_outcome`, which no design can avoid.

The cost falls on a device whose sockets are open but whose last payment was more than a second ago: 160 ms in place of
100. An interactive transaction hides it by probing at `Begin`.

## What else it needed

The first sketch had the leader remember every id that it had refused. That is unnecessary if the network delivers each
message at most once: the device just counts copies sent and copies refused. The mesh's session keys give that for free,
outside the first flight, so `Submit` is never accepted from one.

## What was got wrong

- A remote read waited 9 s for dead voters, because its timeout had to cover a slow query. The fault checker caught it.
  It now asks for a read index beside the query.
- With two live copies of one device, verdicts went to the other copy while probes were answered, so a payment waited
  out the five minutes allowed for a migration. The leader now says when it is busy with long work, and otherwise a
  device gives up after 15 s.

## Five seconds, in a crowd too

To get a returning crowd's first payments through, a search had been allowed 9 s while a relay made its device wait ([overload](overload.md)). That bought a benchmark with a promise.
An application can't plan around "5 s, or 10", and from inside the line a crowd with no majority behind it looks like any other.

| Option | Why not, or why |
|---|---|
| Answer `overloaded` in time | Truer, since no voter has been asked. But an application that queues its write on `no_quorum` would need a second case, and a lost majority would not be `no_quorum` within 5 s |
| Give up at 4 s as usual | Wastes a fifth of what is allowed. `nat --crowd` gives each payment one call and 5 s |
| **Search until 4.6 s, say why, and leave the dial running** | The dial belongs to the relay's station and not to the call, so the next try finds the device where it was |

`storm`'s phones now repeat a first payment that was refused, timed from their return as before. That is looser in one way: such a phone used to count as a laggard. So `first_refusals` stands beside `can_pay_s`.

**A join** took 24 s to fail, because voters that are [busy with a crowd of joiners](large-rosters.md) are as silent as absent ones. But usually a relay has said outright that they are not there, and a join now believes that at 4 s.
It still waits out silence: with one try, 190 of 1,800 joiners got in.

**A contended device** broke the 5 s in another way, which `strandlab faults --duration 90s --seed 7301` found at fa8975c: a suspended phone answered after 10.3 s. Its last chain had its verdicts but not its commits,
and the next chain waited up to 12 s for those. The transactions in line began to look for a majority only afterwards. A wait that passes 250 ms now asks for read indexes, and their `no_quorum` is the whole line's.
Simply ending the wait early would turn chains off whenever the feed lags, which is when they are needed.
