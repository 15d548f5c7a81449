# Copies that stood still, or stayed slow

## A link of 10 to 32 kbit/s

**The problem.** A first copy could make no progress for minutes. The receiver counted a donor as silent until a whole reply had come, and allowed 8 s at most. At 10 kbit/s the first reply takes 13 s, and a small strand that comes with its offer takes minutes.
Each new attempt put more replies behind those that nobody was waiting for.

| Option | Verdict |
|---|---|
| More patience | A dead donor would cost as long, on every link |
| Smaller replies | One page already takes 3 s there |
| Have the donor drop the replies of an abandoned attempt | The first of the new ones would time out too |
| **Count bytes, not replies** | Kept. The network says how many bytes of bulk have come from a peer |

Another strand's copy from the same donor could hide that this one's requests were lost. So bytes excuse a silence only up to twice the largest reply.
`TestACopyUsesHalfOfAVerySlowLink` has five such links, over the real transport. They get over 80% of the link, but 55% where the buffer holds less than a packet. Without the rule none finishes in twice the least time, and one has no page after 18 minutes.

## A slow donor

**The problem.** A transfer left its donor only for silence or a refusal. Two earlier fixes went by who was a voter, and [both were undone](bugs/copy-leaves-good-donor.md).

| Option | Verdict |
|---|---|
| Take pages from all voters at once | Not built. One phone would hold three seats in a storm, and the log can come from only one |
| Move, measure, and move back | Not built. Each move offers a new state, and a measurement taken at another time is what sank the second fix |
| **Race a rival while the transfer goes on** | Kept |

The rival must send twice as fast as the donor, both as that was before the race and as it is during it. So neither the phone's own limit nor the end of its outage moves it.

**The cost.** A race's pages are thrown away, which lets one rule serve pages and the log alike. It takes 2 s, and is run only with a minute to go, and again after 100 times its bytes.
The first version raced for 16 round trips, and wasted 5% of a copy of 160 s behind a long queue. It now takes 8. A donor that is less than twice as fast is never found.

**Two faults that a review found.** A race times pages, and a donor may be slower at the transfer itself, as with the log. Two such donors took turns 30 times in one copy. The donor that is left now counts at the rate that it really gave.
And one race could spend a metered copy's whole allowance on pages that were thrown away, so such a copy runs none.

## A metered network

A copy pauses after 8 MiB, but nothing said so. `SyncOnce` waited out its whole deadline, and the copy's attempts went on timing out and probing the voters.
Now the copy makes no attempt, the status says `waiting_for_wifi`, and whatever would wait for it fails at once with that reason. `WaitReady` still waits, since it is asked to.
A storage device waits too, as it did before, even if the strand needs it for a majority. Spending a user's data is left to the application. A voter that only lags still returns to its seat when no other has anything newer.

## Tests that changed

- `TestAFirstCopyLeavesASlowDonorThatHasGivenUpItsStorage` was expected to fail, and is now an ordinary test with the same limit.
