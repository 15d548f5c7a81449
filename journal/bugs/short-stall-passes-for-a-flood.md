# A short stall on one device passes for a flood

A model found this, in the part `contention`.

**How it showed.** `TestGuardsThatWaitedDeclineTruly` began to fail in 62 runs of 160: 16 payments of one device got `overloaded`, after 50 to 400 ms of their 5 s.
The test draws its payments from the virtual time, and a change had made its set-up 2 s longer: an only voter's `Invite` waited a second for any relay that had not told its time, though it had a place there. That change came from reading and slowed every such invitation, so it was undone. The new draw had only met an old fault.

**Cause.** A trace of the device's window showed that nothing had stalled but the device itself. Its path had grown from 2 to 150 ms since its quickest round, so no verdict counted as prompt, though all were well within the goal. Two rules then made a line, which counted as a flood once it had grown for 400 ms.

- The window grows at the verdict that ends a period. The next verdict of the same message took that room back as unused, before anything could have been sent. So a device that offered 20 a second stayed at a window of 4, which carried 19.
- Every 5 s a congested device pauses to measure its path. That sends nothing for over a round trip, and what piled up meanwhile counted as the line's growth.

**Fix.** Room is taken back only by a later message. A line of up to 128 that grows during the device's own pause, or before the first verdicts after it, shows no flood.

| Version | Runs with a refusal |
|---|---|
| Before | 11 of 21 of the bad draw, and 4 of 99 other draws |
| Demanding that the line be longer than the window carries in 400 ms | 41 of 90 of the bad draw, and it changed the transcript of a true overload. Not kept |
| The pause excused | None of 21, and 1 of 99 |
| And the room kept | RESULT |

**Cost.** A flood whose line is still short when a pause begins has its first refusals up to three round trips later.

**Tests.** `TestAShortStallRefusesNoPaymentThatHasTimeToWait` and `TestAWindowGrowsThoughItsVerdictsComeTogether`.
