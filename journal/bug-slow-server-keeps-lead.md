# A slow server keeps the lead, and a longer path passes for an overload

Models found both in the lab's overload runs. **Both are open.** Nothing is lost, and the refusals are final.

**A slow server.** A leader that can run only a third of what is offered goes on refusing the rest, though the other voters are idle and faster.
The obvious cure is to count an overloaded leader as distant, so that the lead moves after 30 s. It was not built: a leader can't tell its own slowness from a load that no voter could carry, and then the lead would go round for as long as the overload lasts, which breaks the rule that load alone causes no election.
A cure needs a measure of each voter's speed that doesn't depend on its leading. `TestASlowServerDoesNotYetGiveUpTheLead` shows it.

**A longer path.** A busy device whose round trip grows by over half a second takes that for a queue, and refuses nearly all its transactions for up to 20 s. No fix was tried. `TestABusyDeviceStillTakesALongerPathForAnOverload` shows it.
