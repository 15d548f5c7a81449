# Reviewing the datagram protocol

The transport was read, by someone who hadn't written it, against three sources: the Noise specification (revision 34: payload properties in 7.7, invalid keys in 12.1, out-of-order
messages in 11.4), WireGuard's paper (timestamps against replayed initiations, the counter window, no work for strangers) and RFC 9000 (sections 8, 9.3 and 10.3). The sources were used from
memory, but for section 12.1 and the Noise library's code, which were read. The review was a model's, and is no audit.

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
| Memory for strangers, by arithmetic | 4,000 strangers × 4 sessions × 4 lanes × 100 KB is 6 GB on a server. A started upload on each of 150,000 connections is 4.6 GB on a relay | 16 MB for all strangers, and 1,024 uploads | `StrangersUnfinishedMessages`, `UnfinishedUploads` |
| Frames were held for connections that had gone | The shared allowance leaked away for good | Nothing is held for those | `FramesForAConnectionThatHasGone`* |
| Parts of a large record had no identity | A lost last reply failed the upload, and a late part could spoil the next | Parts carry the record's checksum | `RepeatedAndLateParts` |
| Smaller | A relay could name successors without end; each floor frame sorted a whole window; a half-sent early message wasn't salvaged | Bounded; stepped; salvaged | In `relayconn` and `session` |

## Choices

- **Why not a new key for each waking?** It would remove the whole first group, but a key that the relay contributes to costs a round trip or public-key work, and the first packet is the point.
  The challenge already proves liveness one round trip later, so whatever isn't safe to repeat now waits for it. The price is a round trip before a new connection's first filing.
- **Holding a filing until the proof** was the first idea, and is wrong: the real device's proof would release a replay that had come just before.
- **"Only the newest packet may change a reservation"** was the second, and would ignore a ping that a data packet had overtaken, leaving the device unreachable for 15 s. Pings are ordered among themselves.
- **Calling again when an answered session stays silent for a second** would also cure the replay after a restart. But every server would then call every slow phone, just when it is overloaded.
- **A table with one place for each hello** was the first memory of outcomes. Two hellos that share a place would evict each other for ever, and about 75 copied ones hold such a pair. The test met that in 3 runs of 12,000, and in none since it became two generations of a map.
- **WireGuard drops an initiation with an old timestamp.** Here it is answered but not trusted, because phones' clocks do go back, and the review left that as it was.

## Looked at and left

- **Nonces.** A device's counter restarts only with a new key. A relay's nonces start with 47 random bits for each run, so two runs of one relay collide once in 10^14 pairs. A session's are its channel and number, and it stops at 2^27 packets.
  A virtual machine that is restored from a snapshot of its memory would repeat them, as in WireGuard.
- **Amplification.** A refusal is 18 bytes and answers at least 32. An unproved address gets three times what it sent. A member can aim eight probes at addresses of its choice every 100 ms.
- **Forward secrecy.** The hop has none: whoever later takes the relay's key learns from a recording what the relay knew. Sessions have it, but for a call's own messages.
- **Someone on the path** can still forge refusals, or race a copy from another address and so cost the device a round trip. It could drop the packets anyway.
- **Strangers can fill the 1,024 places for TCP** with 100 connections a second, and keep out devices that have no UDP. Limits by IP address would hurt carriers' customers more.
- **The window of 64 counters** drops a packet that is overtaken by more. Sessions take that for a loss.

## Fuzzing

Eight targets cover hop packets and frames, a relay with a guest, session frames and handshakes, a whole device's packets, frames and signals, the rendezvous exchange, and streams.
Each ran for 45 to 90 s after the fixes, and found nothing. That is about a million inputs for the plain parsers, but 20,000 to 100,000 for those that need keys, and 10,000 for the whole device.

## Small MTUs

Packets never exceed 1,232 bytes, so there is nothing to discover and nothing to shrink. With real processes, all 17 statements of a run, 8 KB writes among them, were answered within a second in each of five settings: no limit,
an interface of 1,280, a hop that silently drops larger packets, and each of those two imposed midway. `TestPathWhoseMTUIsOrBecomes1280` repeats the silent kind under IPv4 and IPv6.
