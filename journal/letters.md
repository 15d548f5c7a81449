# Letters

**Decision:** a device that has just woken pays by single packets, under a secret that its host derives from a key of the day. The courier alone has them repeated. A queued write goes beside its probes, and a device that stays makes a session of the visit. [The protocol](../docs/formats/visits.md) has the rules, and [admission](admission.md) the relays' half.

b7a3c150 built visits, and 062ba8b5 the queued writes.

## The problem

A trace of one payment from a light device showed its relays sending 35 packets and 7.9 kB. Six of the packets were the probes, the payment and their answers. The rest of the phone's were a ticket, a challenge, a reservation, repeated answers, echoes and acknowledgements. Handshakes took 0.85 of the hosts' 3.8 ms, and each host then kept 8 kB for the sleeper.
With a host dead it was worse: phones that had paid went on calling it, which is what kept [busy hosts](bugs/long-turns-starve-handshakes.md) and [thin relays](bugs/thin-relays-stay-full.md) from recovering.

A prototype, with no tests, had cut that to 17 packets. Its holes were day keys that were never erased, a saved counter, replies that had to fit one packet, and stale hints that cost 150 ms with a host dead.

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| What a visit is | A session that is resumed under a shared secret; a protocol of its own | Its own. A session would have brought back its acknowledgements, its resends from both ends, and the searches for the absent, so that nothing could bound it. Reasoned, not built |
| How a device stays | A second kind of call; making a session of the visit | The second. It takes no round trip, and the same step serves a large request, a large reply and a feed. It costs a greeting of 38 bytes in each first letter and its reply |
| The relay's ticket | Saved, as in the prototype; a new hello at each start | A hello, which takes no round trip either. A saved ticket lets whoever watches the link follow a phone across starts, and a restored folder would use its counter again. A relay pays one key exchange, as it did before: hellos were 6% of its computing in the runs below |
| Whom a restarted app probes | The saved leader and one follower; all voters | All. That is one more letter and reply, about 0.4 kB, and a dead host then costs nothing. The third answer also stands in for a follower's echo |
| Who repeats | A timer beside the letters; the courier | The courier, which alone knows whether anybody still waits. The probe of a dead third voter is never sent again |
| Which letter a reply answers | The latest, as in the prototype; bitmaps both ways | Bitmaps. With two letters out, "the latest" takes a lost reply for delivered. The courier knows what is unanswered, so nothing need be matched |
| A majority's word for a queued write | A follower's MAC of the verdict; the round that goes beside it | The round. It comes back before the verdict, and a confirmed leader is storage, which doesn't lie |
| Hiding a queued write from a removed leader | A key that needs a follower's part; a short life for the hint | An hour's life. The key would add a hop between voters, 20 ms, where the target leaves 15 |

## What it gains

**Scaled down,** on four shared cores with data in memory: `payday --scale 0.003 --market-size 100 --load 12 --relays 3 --cap-mbit 0 --server-cores 0 --relay-cores 0 --warmup 6s --phase 15s --rest 3s --phases steady,both-die`, on `lte`.
The builds are b7a3c150 and its parent, taking turns, on seeds 1 to 3. Every payment was answered, and every audit clean.

| For a payment | Before | Letters |
|---|---|---|
| Relays' kB | 5.3, 4.9, 5.1 | 3.9, 3.8, 3.9 |
| Relays' packets | 21, 19, 20 | 14, 14, 14 |
| Hosts' ms | 5.3, 5.6, 5.3 | 4.6, 4.5, 4.4 |
| p99 from sleep, ms | 397, 467, 713 | 299, 356, 634 |
| With a host and a relay dead: relays' kB | 8.3, 8.2, 9.2 | 4.3, 3.9, 4.2 |
| Their packets | 29, 28, 31 | 13, 13, 13 |
| Hosts' ms | 5.0, 5.1, 5.1 | 4.0, 3.9, 3.9 |
| Median from sleep; the calm one | 259, 260, 262; 245, 248, 245 | 257, 259, 251; 246, 246, 245 |
| p99 from sleep | 703, 705, 710 | 699, 718, 652 |

So few devices pay so often that only half the payments are from sleep, and most of the hosts' time is their idle cost, shared among 85 payments a second. Neither figure is a slice's. We did not find what made seed 3's tail on both builds.
Of the 3.9 kB in the first run, voters' frames are 1.2, phones' 0.9, feeds and copies 0.6, and headers 1.2. Echoes were 0.3 kB or more of that. The roofline is 2.9 kB with a probe, and has no feeds or echoes.

On the virtual clock a suspended phone's payment is 4 packets and 1.5 kB on its own link, if its voters share a relay. Letters alone, without admission, made both tests of a collapse pass.

`cold --samples 200 --queued 200 --idle 25s`, with data in memory, seeds 1 to 3. That build has admission too.

| p99, ms | Direct | Queued, until its verdict |
|---|---|---|
| `broadband` | 169, 168, 172 | 108, 113, 108 |
| `lte`, as first built | 265, **376, 383** | 155, 158, 161 |
| `lte`, once a needed follower's answer had its echo | 266, 269, 268 | 161, 161, 170 |

One run with data on the busy shared disk gave 177 and 148 on `broadband`. A queued write waits for the phone's own syncs.

## What a reader of the design found

A model that had not written the protocol attacked it before it had landed.

| Finding | What changed |
|---|---|
| A relay could learn who is a member, if a stranger's letter and a bad seal were answered differently | Both get *unknown*, and the seal is tried first |
| A first letter can be replayed for 30 days, to wake strands, to pass for the phone being there, or to divert a verdict | Its message is delivered only within a minute of its stamp. Only a later letter counts as heard, or moves a proved visit |
| An overloaded host is silent, so a crowd would turn to handshakes just then | A host that has answered in the visit is never called, nor one that its relay says is busy. One that has never answered still is, once, after 1.6 s |
| A write that goes ahead can't be called unsent | Only browsers tell that, so they send nothing ahead. A cancellation always went through the log |
| A removed leader learns the write's id, and could forge its verdict in a later try | No answer counts for a queued write that no confirmed leader has been sent |
| Grants must go with the device's identity | Their file names its device. We did not bind the host's id into the secret, since day keys are random and that file's check covers a copy |
| Confinement must apply to letters | They reach the same handler as a session's messages |

## What went wrong

- **A feed was sent twice.** A phone now proves its address only when it stays, so the relay held the feed's large packets, and let a small later one pass. The session took the first for lost, which cost 1.6 kB. Held frames now keep their channel's order.
- **A lost challenge stalled a large reply for 4 s,** since letters drew no other. Once a relay has challenged, every packet draws one again.
- **Alternating between two relays was too few.** A test with three dead relays of four failed once. A visit now prefers a relay that it has heard, and then one that it has not tried. The test has passed since, but we never saw it fail twice, so that cause is a guess.
- **A follower's answer had no echo,** since the third voter's was to stand in. But a phone that has only slept asks just two, so one payment in a hundred waited for a repeat. A probe now says whether it is wide.
- **A browser opened two WebSockets,** since the first took longer than a repeat.
- **Writes went ahead to a removed only voter,** which `TestAFormerOnlyVoterCannotConfirmItsOwnRecovery` forbids. That is the price of the hint, but such a voter is usually a person's device. So only a leader of three or more gets writes ahead, and the test is unchanged. A removed host can still read one.
- Before that limit, seed 114 of `TestTwoRecoveriesAndTheirChoicesEndInOneHistory` failed 5 runs of 20. A write had committed in a history that then lost, and the admins' choices went on being refused for want of `--readmit`. We took that for the test's choices meeting another order of events, and did not prove it.

## What a reader of the code found

Another model, which had written none of it, then tried to break what had landed. Each fault below was shown by a test that failed. f0b26d1b mends the last four.

| Fault | The rule now |
|---|---|
| **A removed leader could acknowledge a direct payment.** It is still in a sleeper's council, is probed, and can guess the next id from the last. The phone reported a commit that never happened. This is older than letters, whose guard covered only queued writes | No word counts on any write that no confirmed leader has been sent |
| **A halted device's queued write committed.** Such a device waits for its user to choose a history, and was kept from writing only by finding no majority. A write that goes ahead needs none | It sends nothing ahead |
| **One relay could hold a phone, by replaying a reply** after each of its letters. The phone took the host for slow, and no answer came in 10 s though another relay worked | A reply names the latest repeat. Only a new message or a later repeat is news |
| **A false `no_quorum` on a slow link.** The visit was dropped for a call after 1.6 s, and its reply with it | A late reply is read, and the payment goes by letter if the call is still out. A visit's silence must also outlast its first answer's wait |
| **A repeat brought two probes, of up to 16.** With many strands and a wrong clock, or a burst lost, the oldest waited for later repeats, or for none | More than two go on in a session |
| **A host that had forgotten a phone took its old calls for fresh,** so a relay could wake its strands and pass for it being there. Letters had been guarded against that, but goodbyes opened it for calls | An unheard caller's call is fresh for a minute |

One payment of a restarted app, on the virtual clock, by its round trip. Each figure is of one run.

| Round trip | Handshakes | Letters as first built | Now |
|---|---|---|---|
| 1.7 s | 3.5 s | 5.1 s | 3.5 s |
| 2.5 s | 5.1 s | `no_quorum` | 5.1 s |
| 0.6 s, with 2 kB a second up | 3.6 s | `unknown_outcome` | 3.3 s |

We thought of timing the round trip from the first letter in spite of repeats. But a radio that takes 2 s to wake would then put off the repeat of a lost payment by as much.

**What held.** `TestWokenPhonesAreToldTheTruthWhateverFails` has four phones wake, pay, queue, cancel, read, hang up and lose power, while voters and relays die or are cut off, and links delay packets by up to 6 s, lose and repeat them. It checks every answer against the rows. On 100 seeds, of about 200 payments each, none committed twice or after a refusal, and no fresh read was old.
The test first demanded every `no_quorum` within 5 s, and seed 42 failed that in the second hundred, at 7.1 s. In all five such cases that we traced, a majority had answered 1 to 4 s into the request, and the write had been sent and refused. The promise is for a time with no majority, so the test now spares a write that was sent, and also demands any answer within 5 s while two voters are away.
On real processes a phone paid 26 times, once each, while three hosts and their relay were upgraded from a54737ec one at a time. A host that had been downgraded again cost it 1.6 s, once. A forgetting's mark travels in letters.
The first reader's findings are closed as its table says, but for the replayed calls above. No browser was tried.

With the limit of three voters lifted, seed 114 of the test of two recoveries failed again, and we read one log. The first recovery held a commit beyond what the second had adopted, so it froze. Its only voter then chose the second, after which nobody could read its members, and choosing the old history rightly asked for `--readmit`, which the test never gives. We saw no wrong answer there. We did not run two recoveries with three voters each.

**What `strandlab nat` found.** In 3 runs of 20, a device that had just restarted got `unknown_outcome` for a second's payments. A trace showed a livelock.
The host had called it before the visit was proved, and dropped that call at the next letter, but the device had taken it up. When that dead session closed, the device began a visit, whose first letter ended its older, live session at the host.
It then fell back on that one, and so on for 4 s. Now a device begins no visit while it has any session with the host (`TestADeviceBeginsNoVisitWhileItHasASessionLeft`). The dropped call still cost 1.2 s in the trace, so the host now keeps it (`TestAHostKeepsACallThatHasCrossedALetter`).

**A write that was in doubt as the device fell asleep** could still have its verdict forged by a former voter, which knew its id and was in the sleeper's council. A test showed that for a queued write, one whose caller still waited, and one whose caller had gone: each was called rejected, and had committed.
The earlier guards had asked whether the *write* had been sent to a confirmed leader. The rule now asks about the *device*: no word counts unless a majority has confirmed its council since it last slept, and within the minute for which a round was already trusted. The courier looks at the wall clock before each event, since a laptop can read a message before it is told that it has slept. Our first form only dated the last round by that clock, which answers from before the sleep could renew.

| Option, none built but the last | Why not |
|---|---|
| Take a word only from the voter that was sent the write | That is the liar |
| A round after every verdict | It alone would end the minute as well. It adds a round trip to each payment, against a leader that could tell the same lie a moment before its removal |
| Drop a word that comes too soon | A phone that changes networks amid a payment would wait for a check, 1.35 s or more |
| Keep it until the round, which is out anyway | Chosen |

A second reader measured a woken phone's payment on the virtual clock, eight times with the rule and eight without. Each took 161 ms, and six of each eight took 6 packets. The others took 22 to 27, in both forms. Reading found no hang: a word that waits ends with its search, and the write is then in doubt.

## What is left

- **Little could be deleted.** Older phones, first contact and devices that stay all need sessions, with their resends and searches. The change adds about 1,900 lines.
- The bound is a visit's. A payment whose visit fails goes on in a session, which only the budgets bound.
- A phone with a replica that reads as it wakes now waits one more round trip for its feed, since it no longer has a session, and `Follow` may not go in a first letter.
- An app that is killed says no goodbye, so a host keeps any session that it had.
- A restarted app whose home relay is dead loses 200 ms each time. One whose network blocks UDP takes 0.8 s to reach TCP.
- The exact simulator's random faults meet the writes that go ahead, and their replays, but letters only in its pulses. A seeded enemy in `letter`'s own tests stands in, and 14 planted bugs check those tests.
