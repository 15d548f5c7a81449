# A slow server kept the lead, and a longer path passes for an overload

Models found both in the lab's overload runs. Nothing is lost, and the refusals are final.

**A slow server.** A leader that could run only a third of what was offered went on refusing the rest, though the other voters were idle and faster. The lead went by distance alone.

A leader can't tell its own slowness from a load that no voter could carry, and a follower runs no SQL by which to judge its own speed. A benchmark would miss a quota on the processor, which is the usual reason. So the only measure is to lead.

A leader that spends three quarters of 5 s on transactions adds twenty times the length of one to its distance, up to a second. The lead then moves as it does to a nearer voter, after 30 s of that. The voter goes on reporting the figure for an hour, so the lead doesn't go round: each is tried once, and then it moves only to one that was twice as quick.

**Cost.** A load that no voter can carry causes two handovers an hour, if it lasts over 35 s and each transaction takes over 1.5 ms. The lead may end on a voter that is up to twice as slow as the first. It may also go to one that is further away, by up to ten times the length of a transaction, and stay there for the hour.

**On real processes,** at the edge of that rule: a leader with an eighth of a core, which carried 575 a second, handed over after 33 s in one run of `strandlab overload`, with no second lost. In another it kept the lead through two pulses of 50 s. The lead never went back and forth.

**Test.** `TestASlowServerGivesUpTheLead`. The rule has since been [replaced](../slow-leaders.md).

**A longer path, which is open.** A busy device whose round trip grows by over half a second takes that for a queue, and refuses nearly all its transactions for up to 20 s. No fix was tried. `TestABusyDeviceStillTakesALongerPathForAnOverload` shows it.
