# Fewer bytes and packets for a payment

**Decision:** voters number what their messages repeat, letters lose what the visit already knows, the relay makes a reply's echo, and a busy feed is acknowledged less often. No message and no round trip was added or removed.

## The account

The relays' links ended [Payday's capacity](slices.md#what-to-speed-up-next), at 5.5 kB a payment. A patch, not kept, logged each frame that a relay sent and each message that a device did.
This is what relays sent for one light phone that has just started, on `lte`, with three voters. *Hop* is IP and UDP (28), the relay's header and tag (38), and its frames' headers. *Seal* is what a letter or a session adds.

| Packet | How many | Hop | Seal | Message | Bytes in all | The least |
|---|--:|--:|--:|--:|--:|--:|
| A probe, with its mark | 3 | 116 | 80 | 58 | 762 | 480 |
| A follower's standing | 2 | 77 | 84 | 48 | 418 | 230 |
| The leader's, and its echo | 2 | 77 | 84 | 93 | 508 | 310 |
| The payment | 1 | 109 | 38 | 282 | 429 | 230 |
| The verdict, and its echo | 2 | 77 | 46 | 81 | 408 | 250 |
| An append, of which the entry is 270 | 2 | 77 | 42 | 385 | 1,008 | 720 |
| Its acknowledgement | 2 | 77 | 38 | 87 | 404 | 200 |
| The news of the commit, of which three share a packet | 0.6 | 77 | 38 | 255 | 220 | 30 |
| All | 14.6 | | | | 4,160 | 2,450 |

The least is an estimate for the same packets. It allows 60 bytes for a hop, one tag and an 8-byte nonce for a seal, and of a message only what its receiver can't know.
A warm payment is the last five rows. Bare acknowledgements between voters (0.13 packets), the relays' own answers (0.4) and calls to phones that had gone (0.2) added 0.1 kB. The rest of a slice's 5.5 is replicas' feeds and copies.

**No packet is spare, and no field is large.** A third is hops, a fifth seals, and voters spend nearly half of their messages on naming things.

## Each change by itself

These are counts on the virtual clock, which tests pin. The commits are one host's, 25 a second, each in another strand, as between two of Payday's fifteen hosts.

| Change | Counted | Before | After |
|---|---|--:|--:|
| [Stems](../docs/formats/sessions.md#stems) | Bytes that relays send voters for a commit | 1,322 | 1,009 |
| News waits up to 100 ms for another strand's packet | The same | 1,009 | 955 |
| | Their packets | 4.8 | 4.3 |
| Shorter letters | What a first letter, a first reply, a later letter and a later reply add, with a strand's name | 99, 103, 57, 65 | 87, 68, 30, 30 |
| | So for the ten packets of a cold payment, by arithmetic | 896 | 623 |
| The relay makes a reply's echo | Packets that hosts send phones for that payment, and timers | 6; 2 | 4; 0 |
| A busy feed's acknowledgement may wait 60 ms | Acknowledgements of 1,000 messages in 10 s | 334 | Under 180 |
| One packet for each timeout, once a voter has been silent for 0.5 s | kB resent to a dead one in 10 s, at 100 entries a second | 401 | 89 |

## In the lab

**Scaled down,** on four cores of a machine that was several times overloaded: `payday --scale 0.01 --market-size 200 --load 6 --relays 3 --cap-mbit 12.8 --server-cores 0 --relay-cores 0 --warmup 14s --phase 15s --phases steady`. Three quarters of the payments are cold.
The builds took turns. The new one, 6a33eb67, also has a day of other changes.

| Seed | Relays' kB | Of which voters' frames | Packets | p50; p99, ms |
|---|---|---|---|---|
| 7 | 4.32 → 3.71 | 1.16 → 0.88 | 14.9 → 14.4 | 266; 417 → 258; 385 |
| 6 | 4.28 → 3.98 | 1.20 → 0.84 | 14.8 → 14.7 | 254; 377 → **407; 1,044** |
| 5, at `--load 8`, beside another scenario | 5.04 → 4.24 | 1.04 → 0.78 | 16.1 → 15.6 | 532; 3,374 → 477; **over 5,000**, with 1.6% unanswered |

Lateness adds repeats, so the calm seed 7 is the one to go by. Three earlier runs of these changes gave 3.62 to 3.76 kB, against 4.22 to 4.32 in three without them. We take the slow runs for the machine's, whose devices were up to 2.3 s late, and have not proved that.
The hosts' time varied from 3.0 to 5.5 ms, and shows nothing. **By arithmetic a slice would now take about 4.9 kB, which still misses the target of 4.** It was not run.

`cold`, side by side with 200 samples, had a p99 of 178 → 180 ms on `broadband`, and 271 → 274 on `lte`, before news waited for a ride. In `gray`, with faults of only 15 s, a follower's and a relay's link left all payments answered within a second. The leader's left 96 to 97%, and 97% with the old build.

## Naming things once

| Option | Bytes saved a commit | Why not, or why |
|---|--:|---|
| A second layout of frames, with no tags and no repeated numbers | 180, by arithmetic | Two formats for ever, and the random ids, which are most of it, stay |
| The receiver's seat in place of the strand's id | 100 more | A map of every closed strand's seat, and a host that has lost a strand could no longer say which |
| Handles that the voters agree on | About 450 | They must be forgotten at each restart, of which the voters hear late. Commits would be lost until a heartbeat |
| Compressing against earlier messages | About 365 | A member of one strand, with a relay, could learn another's data from the sizes |
| **Stems, in the session** | 313, measured | The session knows what has arrived, and both tables end with it. Older peers get the same frames as before |

A number is used only once a packet that spells its stem out has been acknowledged, and never changes its meaning. So there is no eviction, and no order to keep.
Two acknowledgements prove nothing, and a test fails without each exception: that of a chunk which had been abandoned, and that of one piece of a message.
A machine that is resumed from a snapshot may give one number to two stems, and an acknowledgement for the wrong strand could lose a commit. So each message has a hash, which costs 18 of the bytes, and a wrong one resets the session.

**The price** is about 130 bytes of memory for each stem, over both ends. A strand has eight between three voters, so a Payday host has about 4 MB, by arithmetic. A strand's first commit in each hour's session is about 25 bytes larger for each follower.

## What it costs

- An unread follower may hear of a commit after 0.4 s, where it was 0.3. A reader that arrives there in that last 100 ms may wait for the rest of it.
- An echo no longer covers a loss between the host and the relay, and an older relay makes none. The relay takes over the timer.
- The first loss at the end of a busy feed is found 35 ms later.
- A letter's salt has 32 random bits and its packet's number, as a session's packet has, where it had 64. A session that comes of a visit can be reset with a token of 64 bits, for the minutes that it lasts.

## What was not built

| Idea | It would save | Why not |
|---|---|---|
| Probing two voters, or having the relay hold the third letter back | 410 bytes, and 2 packets | A stale hint costs a round trip, and nearly every payer's hint is old. That is [the tail](letters.md#the-options) |
| No echoes | 380 bytes, and 2 packets | [The p99 on `lte`](letters.md#what-it-gains) was 376 ms for want of just one. A full link already drops them |
| Sending the second follower its entry late | 300 bytes, and a shared sync | Each stall of the first would then be a payment's |
| Followers that commit with no news, since they and the leader make a majority | 130 bytes | A follower could get ahead of a read index, which counts as divergence |
| A connection's id in 4 bytes; the payment's SQL against a dictionary | 55; 90 bytes | Each is a new format for 1 or 2% |
| Answering a probe without encoding an outline | 2% of a host's time | No roster has a version that outlasts a restart, and a cache for each member would seldom be hit |
| A writer on several cores | Nothing yet | It takes under half of one, and Tallyfield's hosts run out of both. Three fifths of it is `sendmmsg`, which already takes a turn's packets at once |

## A fault that the reading found

A phone that had only visited a host counted that as heard, but had no stamp from it. So any old call of the host's that a relay replayed was fresh, and the phone's payment went into a dead session.
Such a call is now fresh only for a minute (`TestAHostsOldCallIsNotFreshToAPhoneThatHasOnlyVisitedIt`).

## What a second reader broke

| Fault | Now |
|---|---|
| On a direct path, the reset that follows a wrong hash was ignored, since nothing but data was taken there. The sender's next entries went into a dead session | A reset is taken there too, unless the device hides its address (`TestVotersThatDisagreeOnAStemBeginANewSession`) |
| A relay that was short of processor time made echoes, which it had shed first of all while they came from hosts | It makes none while it sheds bulk (`TestARelayThatShedsBulkMakesNoEcho`) |

Reading found no way to a wrong expansion of a voter's stem, short of a collision of the hash. A visit's stem has no hash. To differ, it would take two copies of a phone's memory from between a knock and its first message, which write to different strands within the visit's 10 s.
One guest can fill a relay's 1,024 places for echoes, and so deny them to others. Both are left.
`cold --profile lte`, side by side with 300 samples, had a p99 of 273 ms at 7940fab8, and 271 with these changes.

**Partly solved: `nat --storage 1 --crowd 20 --watch 2s` on four cores of a machine with a load of 80 to 170.** The newer build, 45b38675 with or without the two fixes, has the whole day's changes.

| Runs that failed | 7940fab8 | Newer |
|---|--:|--:|
| Taking turns | 0 of 6 | 1 of 6 |
| Side by side, on the same cores | 2 of 9 | 5 of 9 |
| Of all those, with 15 s and no verdict | 0 | 2 |

So slow fallbacks are not new: the older build took up to 3.9 s. There are too few runs to say that they have become likelier, or that they haven't.
Traces of starved runs show one cause, in code that has not changed. A stall of 2 to 4 s becomes a path's first round trip, and the next resend then waits over 4 s.

The wait of 15 s came four more times in smaller runs. A lost waking of the leader was the first guess, but 3,000 bursts, each followed by silence, showed none.
A trace of both ends showed that their calls had crossed, so that each sent by the other's session. The host had chosen the direct path for its own, and a caller's choice stands until it is acknowledged or stalls. With nothing to send there it did neither, so its acknowledgements took the cut path for good.
Such a session now follows the peer (`TestASessionThatOnlyAcknowledgesFollowsItsPeerOffACutPath`). The rule was the same at 7940fab8. The table is from before this fix.
