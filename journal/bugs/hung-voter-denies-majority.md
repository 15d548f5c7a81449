# A remote read said `no_quorum` while fresh reads worked

A model found this with the simulator, at seed 87, after a change in the size of messages had shifted its timing.

**How it showed.** An only voter's disk hung. A member's fresh reads went on, and its remote reads got `no_quorum`.

**Cause.** The voter could not sync the state that it was to show, and worded every such failure as a lack of majority.

**Fix.** That failure is `overloaded`. The member still asks the other voters, and still says `no_quorum` if no majority answers.

**Test.** `TestARemoteReadOnAHungVoterDoesNotDenyTheMajority`.
