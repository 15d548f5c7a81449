# Reviewing the datagram protocol

The transport was read, by someone who hadn't written it, against three sources: the Noise specification (revision 34: payload properties in 7.7, invalid keys in 12.1, out-of-order
messages in 11.4), WireGuard's paper (timestamps against replayed initiations, the counter window, no work for strangers) and RFC 9000 (sections 8, 9.3 and 10.3). That review used its sources mostly from
memory, so [a second](#against-the-texts) had them open. Both were a model's, and neither is an audit.

The cryptography held. Nearly everything that was wrong had one cause: **a connection's key outlives the relay's memory of it.** That is what makes waking free, and it means that the counter window starts
empty while old packets are still valid. WireGuard never has this problem, since it makes new keys whenever it has lost state. The old transport had it solved by QUIC.

## Found

The tests marked * were run before the fix, and failed. The others were written after it.

| Fault | What it did | Fix | Test |
|---|---|---|---|
| Old packets were new to a new window | A replayed or merely late goodbye or ping ended a live reservation. The phone believed in it until its next ping, 15 s later | The first proof of address marks all earlier counters seen. Pings count in order, and a goodbye only if newest | `PacketsOfAnEarlierWaking`*, `OvertakenPackets`*, `ReplayedWaking`* |
| Filing needed no proof | A replay put an old rendezvous record back, which could also be a storage device's older mark | No filing before the first proof | `ReplayedFiling`* |
| A device believed its relay's packets any number of times | An old status gave a round trip of 3 s on a path of 0.2 ms; an old goodbye failed the relay | A window on the relay's counter, and a list of ended runs | `RelayRestartsWithTickets`, `RelaysPacketIsNewsOnce` |
| A refusal needed only the connection's id | Every peer is told that id, and a member also learns the address, so it could tell a device that it was banned | Counters start at random, and a refusal repeats one | `RefusalFromOffThePath`* |
| A copied hello shows the pass | With a byte changed it never made a connection, so each copy cost public-key work: 1,086 times for 4 devices, and real callers were refused | The id is checked with the pass, and the outcome of a hello is remembered | `StrangersCannotUseUpTheDoor`* |
| A repeated packet kept a TCP stream alive | One copy held any number of streams | Only new packets count | `RepeatedPacketDoesNotCount`* |
| Replayed calls pushed out sessions | After calls that crossed, a few replays closed the session that the peer sent by, and 10 of 10 messages were lost | Sessions that may be replays go first | `ReplayedCallsDisplaceNoSession`* |
| A call replayed after the callee's restart was fresh | The callee answered into a session that the caller could neither read nor reset, until the caller next spoke | A call from before the run isn't fresh. If a fast clock gets past that, 10 s of silence closes the session | `CallReplayedAfterARestart`* |
| Order was kept only within a session | At the hourly renewal, and when calls crossed, steady and bulk messages overtook each other | Those lanes wait until the earlier session has delivered | `RenewalUnderTraffic`*, `PathThatRepeats`* |
| An answer with a key of small order | The library rolls back after a bad tag but not after an error from the exchange, so the real answer was then unreadable | Such an exchange gives random bytes | `FuzzHandshake` |
| No limit on a key's connections, and the cap was shared by connection | Four connections got 80% of a cap against one | Four a key, and shares by key | `QuotasGoByDevice`*, `CapIsSharedByDevice`* |
| Live traffic's weight was split in two | With no quorum traffic, bulk got 8.5% of a full cap in place of 4.4% | Either half takes the other's | `LiveTrafficGoesFirst`* |
| Memory for strangers, by arithmetic | 4,000 strangers × 4 sessions × 4 lanes × 100 KB is 6 GB on a server. A started upload on each of 150,000 connections is 4.6 GB on a relay | 16 MB for all strangers. Uploads in parts have since gone | `StrangersUnfinishedMessages` |
| Frames were held for connections that had gone | The shared allowance leaked away for good | Nothing is held for those | `FramesForAConnectionThatHasGone`* |
| Parts of a large record had no identity | A lost last reply failed the upload, and a late part could spoil the next | Parts carried the record's checksum, until records were kept to one packet | |
| Smaller | A relay could name successors without end; each floor frame sorted a whole window; a half-sent early message wasn't salvaged | Bounded; stepped; salvaged | In `relayconn` and `session` |

## Choices

- **Why not a new key for each waking?** It would remove the whole first group, but a key that the relay contributes to costs a round trip or public-key work, and the first packet is the point.
  The challenge already proves liveness one round trip later, so whatever isn't safe to repeat now waits for it. The price is a round trip before a new connection's first filing.
- **Holding a filing until the proof** was the first idea, and is wrong: the real device's proof would release a replay that had come just before.
- **"Only the newest packet may change a reservation"** was the second, and would ignore a ping that a data packet had overtaken, leaving the device unreachable for 15 s. Pings are ordered among themselves.
- **Calling again when an answered session stays silent for a second** would also cure the replay after a restart. But every server would then call every slow phone, just when it is overloaded.
- **A table with one place for each hello** was the first memory of outcomes. Two hellos that share a place would evict each other for ever, and about 75 copied ones hold such a pair. The test met that in 3 runs of 12,000, and in none since it became two generations of a map.
- **WireGuard drops an initiation with an old timestamp.** Here it is answered but not trusted, because phones' clocks do go back, and the review left that as it was.

## Against the texts

The second reader had sections 7.4, 7.7, 11.4 and 14 of the Noise specification (revision 34), sections 8.1, 9.3 to 9.3.2 and 10.3.2 of RFC 9000, and wireguard-go's constants, replay filter and handling of initiations (f333402).
WireGuard's paper was not read. Tests marked * failed before the fix.

| Source | What didn't hold | Fix | Test |
|---|---|---|---|
| RFC 9000, 9.3.2: go back to the last validated address after a spurious move | A copy that outran its original left an idle phone at the copier's address until its next ping, 15 s later. The first review had put the cost at one round trip | The original, though a repeat, moves it back | `CopyThatOutruns`* |
| Noise, 7.7: all of X can be replayed | The relay answers a copied ticket, so the copier can hold a packet from a run that the device never saw. Shown that later, the device took the **present** run for ended, and ignored its relay for as long as it kept the key. The first review's own fix had made this possible | A run is believed once it answers a later ping. The list of ended runs is gone | `PacketFromAnUnseenRun`* |
| wireguard-go remembers 8,128 counters | The relay remembered 64, and dropped what a fast transfer had overtaken | About 1,000, for 128 bytes a connection | `PacketThatHundredsHaveOvertaken`* |
| Noise, 7.4 and 14: the recipient of a one-way pattern must not send, because it adds no fresh key | The relay does send. Its random run stands in for the fresh key, but had 47 bits, and every run counted from zero | The counter starts at random too. This remains a departure from Noise, and is what makes a waking free | |
| No memory for strangers | A stranger on TCP could draw refusals and never read them: by arithmetic, 1,024 streams of up to 512 KB. A copied hello also counted as showing the pass | A stream counts once a challenge is answered on it, and ends after 1,024 packets without | `StreamThatOnlyDrawsRefusals`, `RepeatedPacketDoesNotCount` |

These differences stay:

- **Source property 1.** Whoever steals a device's key can forge a call's first messages to it. Whoever steals a relay's key can pose to it as any device.
- **The callee sends before the caller has confirmed the keys,** which saves a cold payment a round trip. Those packets have Noise's destination property 4, not 5.
- **Keys have no hard age.** wireguard-go refuses a key after 180 s. Here a session whose renewal can't get through, as on a direct path with every relay down, goes on under the old keys, since stopping would cost commits.
- **No cookies.** WireGuard under load asks for a proof of address before any public-key work. Here the pass does that job, so one who holds it can fill the queue for hellos. Devices with tickets don't use that queue.
- **One static key signs and exchanges,** which section 14 warns of. A device's id is its Ed25519 key, and released folders fix that.

## Strangers on TCP

With 100 silent connections a second, anyone could hold all 1,024 places, and with 300 all the handshakes. A quota for each address would hold back a carrier's customers even on a quiet day.
Dropping the oldest connection fails at 1,024 connections in the time of one handshake, which one machine can make. So places and handshakes are shared equally among addresses, and only when they run out.
A silent connection takes no handshake's turn. `rate.Limiter` was the first pacer, but it doesn't give back the turn of a waiter that is evicted from the middle of its queue, so a flood would have put every turn off for ever.

## Posing as storage

A sender named its own class, and one quorum frame made a relay keep its packets when it dropped others'. Asking for a signed council proves nothing, since anyone can found a strand and be its council.
What a poser can't get is the word of the server that it wants to reach. So each frame says whether its receiver is a voter, by the sender's own councils, and a relay favours a sender only towards those that have said so of it.
Sessions use the same councils, where they believed the peer's flag. Two accomplices can still go first with each other, as any strand's storage does, and get one pair's share.

## Looked at and left

- **Nonces.** A device's counter restarts only with a new key. A relay's nonces start with 47 random bits for each run, and count on from 47 more. A session's are its channel and number, and it stops at 2^27 packets.
  A virtual machine that is restored from a snapshot of its memory would repeat them, as in WireGuard.
- **Amplification.** A refusal is 18 bytes and answers at least 32. An unproved address gets three times what it sent. A member can aim eight probes at addresses of its choice every 100 ms.
- **Forward secrecy.** The hop has none: whoever later takes the relay's key learns from a recording what the relay knew. Sessions have it, but for a call's own messages.
- **Someone on the path** can still forge refusals, or race a copy from another address and so divert what is sent until the original arrives. It could drop the packets anyway.

## Fuzzing

Eight targets cover hop packets and frames, a relay with a guest, session frames and handshakes, a whole device's packets, frames and signals, the rendezvous exchange, and streams.
Each ran for 45 to 90 s after the fixes, and found nothing. That is about a million inputs for the plain parsers, but 20,000 to 100,000 for those that need keys, and 10,000 for the whole device.

## Small MTUs

Packets never exceed 1,232 bytes, so there is nothing to discover and nothing to shrink. With real processes, all 17 statements of a run, 8 KB writes among them, were answered within a second in each of five settings: no limit,
an interface of 1,280, a hop that silently drops larger packets, and each of those two imposed midway. `TestPathWhoseMTUIsOrBecomes1280` repeats the silent kind under IPv4 and IPv6.
