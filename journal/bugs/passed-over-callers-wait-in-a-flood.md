# Callers that were passed over in a flood were refused late

A model found this while it traced the spread of `TestCallersThatHangUpKeepALeadersGoodput`, which demands that 95% of refusals be prompt.

**How it showed.** The test scored 96.8% with a deviation of 0.6, so it could fail by chance. Over half of the late refusals were of payments from the first half second that it judges.

**Cause.** A device keeps its older callers back, and sends the newest, whose verdicts may then be prompt. It then counted as uncongested, and so refused nobody, even once the leader had told it of the flood. Its older callers were neither sent nor refused, for up to a second more. How many of 30 devices were in that state was chance.

**Fix.** Word of a flood applies to those that are being passed over, whatever the latest verdict. The line must still have grown.

| Over 32 runs | Mean | Deviation | Least |
|---|--:|--:|--:|
| Before | 96.8% | 0.60 | 95.5% |
| After | 97.6% | 0.56 | 96.7% |

Goodput is the same. The spread is too: the word comes only with a device's next verdict, at a time that varies by a second. But the limit is now 4.7 deviations away, where it was 3.

**Cost.** A pool of workers that starts up amid others' flood [could already be refused](../floods.md#what-was-mended). Now that holds too just after its congestion has ended.

**Test.** The last story of the courier's transcript `overload.txt`.
