# A short stall on one device passes for a flood

A model found this, in the part `contention`.

**How it showed.** `TestGuardsThatWaitedDeclineTruly` began to fail in 62 runs of 160: 16 payments of one device got `overloaded`, after 50 to 400 ms of their 5 s.
The test draws its payments from the virtual time, and a change had made its set-up 2 s longer: an only voter's `Invite` waited a second for any relay that had not told its time, though it had a place there. That change came from reading and slowed every such invitation, so it was undone. The new draw had only met an old fault.

**Cause.** A trace of the device's window showed that nothing had stalled but the device itself. Its path had grown from 2 to 150 ms since its quickest round, so no verdict counted as prompt, though all were well within the goal. Two rules then made a line, which counted as a flood once it had grown for 400 ms.

- The window grows at the verdict that ends a period. The next verdict of the same message took that room back as unused, before anything could have been sent. So a device that offered 20 a second stayed at a window of 4, which carried 19.
- Every 5 s a congested device pauses to measure its path. That sends nothing for over a round trip, and what piled up meanwhile counted as the line's growth.

**Fix.** Room is taken back only by a later message. The growth of a line of up to 128 counts only from the first verdicts after the device's own pause, unless there are other signs of a flood.

| Version | Runs with a refusal |
|---|---|
| Before | 11 of 21 of the bad draw, and 4 of 99 other draws |
| Demanding that the line be longer than the window carries in 400 ms | 41 of 90 of the bad draw, and it changed the transcript of a true overload. Not kept |
| Growth during the pause not counted | None of 21, and 1 of 99 |
| And the room kept | None of 21, and 1 of 279, where a burst came on top of what the pause had left |
| **Growth must go on for 300 ms after the pause, and the room kept** | None of 21, none of 239, and none of 40 of that last draw |

Without that exception, 30 flooded devices refused 96.2% in time where they had 97.0, and `TestCallersThatHangUpKeepALeadersGoodput` once failed its 95. With it they refuse 97.0. Each is the mean of 24 runs.

**Cost.** A flood whose line is still short when a pause begins, and that nothing else has shown yet, has its first refusals up to three round trips and 300 ms later.

**Tests.** `TestAShortStallRefusesNoPaymentThatHasTimeToWait` and `TestAWindowGrowsThoughItsVerdictsComeTogether`.
