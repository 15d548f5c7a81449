# With one voter dead, ordinary growth stopped the strand for good

A model found it, testing the core (`core`).

**How it showed.** Hosts allowed 100, 100 and 20 MB, and a large one died. At 20 MB nothing committed any more, not even a deletion or the dead host's removal.

**Cause.** The leader took the room of a majority from every voter's last report, so it grew the strand past a voter that it needed.

**Fix.** A voter lends no room while its node is judged dead, or since it left a question about its room unanswered. The second covers a large write that is the first after a death. Quick growth can still pass the small voter before the death is noticed. It then takes commits again once the leader says that it is keeping to its room, which a new leader now does before its tenure: the first try left that out, and deadlocked whenever the small host had led. An idle leader says it when a device can't find a majority. A host that is past its grace stays out. Comparing the ages of reports was rejected: as a strand wakes, whoever answers second would look absent.

**Cost.** While a large voter is away, or takes over a second to answer, growth past the next smallest is refused as `disk_full`.

**Test.** `TestAStrandDoesNotOutgrowAVoterThatItNeeds` and `TestANewLeaderCurbsAVoterThatHasJustBeenOutgrown`.
