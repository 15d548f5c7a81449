# A copy stays with a donor that has given up its storage

A model found it in catch-up, tracing a slow copy in `strandlab faults` (seed 44003). That run kept no record of its donor. Why a donor can be so slow is [another fault](wandering-delay-slows-copy.md).

**How it showed.** After a recovery the admin's phone is the only storage. A device that began to copy from it went on doing so, at the phone's speed, after a server had taken over. In the lab, with that order forced and one relay, a copy stayed for 80 s at 171 kB/s. A chance silence then moved it, and the server sent the other 46 MB in 8 s. With two relays, three runs of three moved within 6 s by themselves.

**Cause.** A transfer left its donor only for silence or a refusal, and a former voter gives neither.

**A first fix was built, and undone.** Every 5 s a transfer probed the voters, and left a donor that was no longer one of them. The same run then moved after 5 s, and was done in 48. But [other copies became slower, or stood still](copy-leaves-good-donor.md). A sound fix would compare donors' speeds all along, whether they have retired or not.

**Fix.** A long transfer now [races other voters against its donor](../slow-copies.md).

**Test.** `TestAFirstCopyLeavesASlowDonorThatHasGivenUpItsStorage`.
