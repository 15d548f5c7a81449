# Can the tests fail?

A model that wrote none of them checked the tests added from fa10517 to 2cb30b7, and everything that is skipped.

## Without their fixes

Each of the 196 tests that came with a change to the product was run on the commit before it, and 127 failed there. Why each failed was not read. Another 56 did not build there, timed out, or guard the fix itself, and were run again with the obstacle, the fix or the guard taken out by hand.
The other 13 showed a fault that was open, or had no fix to take out. Two of the 56 passed, and now fail:

| Test | Why it passed | Now |
|---|---|---|
| `TestImportRebuildsAnIndexUnderTheDecimalCollation` | Copying a file already puts such an index in order | It also imports a script |
| `TestIndexesAreCheckedBeforeAnyJobAndAgainAfterAShortage` | It moved the time of the retry back, which made one where there was none | It first demands that there is one |

`TestALearnerThatMissedItsPromotionShutsAnOriginalOut` fails only if a learner neither holds others to a claim nor passes it on. Either protects the seat.

## Skipped

| Where | When | Verdict |
|---|---|---|
| `api`: the two comparisons with `sqlite3` | That shell is missing | CI installs it |
| `api/gate_test.go`, `node/doubt_test.go` | On Windows | Nothing checks those two cases there |
| `datagram` | The machine lacks `::1` or 127.0.0.9 | It asks the system, not the product |
| `store/seal_unix_test.go` | No birth times | It also skipped if the store failed to read them. It now fails if `stat` finds one |

Under the race detector, `recopy_test.go`, `little_memory_test.go` and the two `heavy_test.go` are left out. Their 13 tests were run under it once, in 1 to 68 s each, and showed no race.
`sweepStride` thins the sweeps, seeds and cases of four more files in `node`. Plain runs have them whole, but they were not run whole under the detector.

## Flaky

Two causes were found, both in the product: [lost calls of a remote read](bugs/remote-read-waits-for-lost-calls.md), and [a latecomer's queue](bugs/latecomer-adds-to-the-queue.md).
These did not fail, mostly at a load of over 100 on 32 cores:

| Test | Runs |
|---|--:|
| `TestHubsOvertakeACrowdOnASlowLeg` | 2,000 |
| `TestANarrowLinkKeepsItsGoodputUnderOverload` | 100 |
| The two of tampered messages, whose keys are random | 100, and 400 seeds |
| The four that interrupt a command everywhere | 108 |
| `TestAStrandWhoseOnlyRelayIsGoneCanBeMended` | 30 |
| `FuzzFrames` | 158,000 inputs |
