# Telling slow from full

## The problem

A device took any delay for a queue. With a leader whose syncs took 200 to 500 ms, devices refused 97% of payments while it idled, and a path that lengthened by degrees cost 20 s of refusals.
And a caller with no deadline counted as patient, though every stock client is one and hangs up. Its device kept eight in flight whatever the window said, so at twice the capacity every verdict came after its caller had gone.

## The window

The leader now names two parts of each wait: its queue, and the commit. The first closes the window and the second doesn't. The hard part is the rest, the way there and back.

| Option for the way | Result |
|---|---|
| Ignore it, so that only the leader's queue counts | Not built. The leader can't see a full relay or link, and `TestANarrowLinkKeepsItsGoodputUnderOverload` has nothing else that holds phones back |
| Act only on a delay of over a second | Not built. A window that grows with its answers has made 2 s of queue by the time that it sees one |
| Recognise a longer path by its shape, as a plateau | [What there was](bugs/longer-path-passes-for-overload.md). It needs one clean step. Deleted |
| Have relays mark packets | Not built. It misses the phone's own radio, and every router |
| **Hold back only devices whose load has risen, and all once the way has grown by a second** | A queue forms because someone sends more. 201 of 201 payments commit from 4 s after a path lengthens, in a step or by degrees |

**The price.** If a link narrows under a steady load, or new devices fill it, the queue reaches a second before anyone holds back. We have not measured that case. And a device whose load rises on a path that has lengthened still needs two common pauses, up to 20 s.

A commit does wait in a queue if the links between voters are full. So while over 32 KiB wait to leave for a majority, the leader reports the commit time from before, and the rest counts as the way. No test has such a link.
The first version took any unsent byte for a full link, and 34 of 221 payments committed behind a merely slow commit.

### What was got wrong

| Guess | What happened |
|---|---|
| A steady load may burst by eight | Forty phones then put 3 s of queue on a narrow link. It is three, and a quarter of a second's worth |
| The usual rate can be that of offers, over 2 s | It lagged a device that had just started, and soaked up a flood's first moments. It now counts prompt verdicts, by a quick average and a slow one |
| With that rule, the lenient goal before an overload is proved can go | A phone that started during a spell of delay had no usual rate, and a tenth of all payments in `TestSpellsOfDelayRefuseNothingAtAnOrdinaryLoad` were refused. It stayed |
| The leader's queue can go by a round trip's shortest, as the way does | Members are served in turn, so each burst's first is always prompt. Windows swung, and only 75% of a flood was refused in time. It goes by the mean |
| So can the way, in an overload | A full relay drops at 100 ms. Windows grew to 30 while waits were 300 to 570 ms and the shortest 70. Once an overload is proved, the way goes by the mean too |

## Patience is shown, not presumed

The leader refuses whatever has queued for 400 ms, with or without a deadline. The device takes it back into its line, since only there can a fixed number of callers be told from a flood. So 300 goroutines on a leader of 100 a second still see no error.
Callers that hang up count as still waiting, or a line that lost them as fast as they came would look fixed. One that has really waited 2.5 s is marked, and the leader keeps it, so that nobody starves.
A strand's only job is left to the server's intake. Refusing those at 400 ms tripled what a crowd sent, from about 500 to 1,680.

On the virtual clock, thirty devices whose callers only hang up offer twice a leader's capacity. They get all of it, 99% of the rest are refused in 500 ms, and no outcome is unknown.

## On real processes

**The leader.** Once the lead moved by comparison, slowing one voter only made it a follower, and the lab's own process collapsed under ten times the new leader's 5,900 a second. A profile with no SQL in it showed that. The scenario now slows all three.

**The device can't meet its targets against this client.** A payment costs it about 125 µs and a refusal 20 or more, most of that the kernel's write. With three tries each, 90% at twice the capacity would need refusals of under 4 µs, and so would 75% at ten times, by far.
Only a client that holds back could do it, and making the lab's do so would prove nothing. What can be mended is the hang-ups: a client with no timeout was told after up to 4 s, and came back as a new connection. It is now told in 1.6 s. That figure suits the lab's payers, who wait 2 s; a hastier client still reconnects.

**The control** with no overload recovered at once in every run on quiet cores, the old program's included. It failed only on cores that were shared with builds and tests, so we take the earlier failures for that too.

`strandlab cold`, with 300 sleeping phones, one run each on shared cores, had a p99 of 266 ms on `lte` and 1,445 ms on `3g`, against targets of 500 and 2,000. So the handshake was left alone.
What would shorten the `3g` tail: a handshake's packets are never echoed, and echoes stop whenever a round trip is 50 ms over the least, which there is nearly always.

## Tests changed

| Test | Why |
|---|---|
| `TestPatientCallersWaitUnlessThereAreTooMany` | It demanded that 1,024 callers with no deadline wait for ever. `TestOnlyACallerThatHasShownPatienceWaitsLong` replaces it. `TestAFixedNumberOfPatientCallersIsNeverRefused`, unchanged, holds what users see |
| `TestOnlyAMemberWhoseLineStandsIsRefused` | A member's last four no longer wait for ever |
| The courier's `overload.txt` | Two stories need a final refusal by the leader, so their first caller has a short deadline. One with no deadline now waits after a refusal, and has no window of eight. A growing line is seen when it grows, not at the next tenth of a second |
| `TestAPathThatLengthensGraduallyIsNoOverload`, `TestALargeWriteIsStagedInHalfAMinuteOnSlowDisks` | They were expected to fail, and keep their limits |
| `slow-relay-holds-up-payments` | The script gives way to `TestAWriteOfJustUnderAMebibyteIsStaged` |
