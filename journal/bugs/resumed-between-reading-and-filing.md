# A resumed machine overwrote the mark that showed its lost future

A model found this, in the part `voter-fixes`, by refuting a proof that it was permanent.

**How it showed.** An only voter's memory was saved after it had read its mark, and before it filed the next. Resumed from there, it replaced the later mark unread, and went on without the commits that this stood for.

**Cause.** A relay took any filing. And a mark in a run's own name was doubted only if its count was higher, though both machines go on from the same count.

**Fix.** A filing names the record that it means to replace. A relay that holds another returns that, and the node judges it as if it had read it. So do the filings that are sent again or renewed. Each count gets a nonce, by which a run knows its own marks exactly.
Relays must be upgraded for this. An earlier one ignores the condition.

| Also considered | Why not |
|---|---|
| The relay keeps the higher count | The resumed machine may have counted as far, and a disk that has been repaired must be able to file a lower one |
| The version of a get | It changes with each filing, so a repeat whose first reply was lost would look like a twin's |
| Any record but the last that was answered for is a twin's | A relay that crashes goes back to an earlier one, and a false alarm stops an only voter for good |

The change only adds evidence: no device votes that didn't before. A false alarm needs a mark in this run's name that it never filed, and only a twin has both the key and the run's number. 300 seeds of the simulator passed.

**Cost.** 17 bytes a filing. A relay that holds something unexpected costs one more round trip.

**Test.** `TestAMachineThatIsResumedBetweenReadingAndFilingItsMarkIsNoticed`, `TestAGuardedRecordReplacesNothingUnread`, `TestARelayKeepsARecordThatAGuardedOneMayNotReplace`.
