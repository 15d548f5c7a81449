# A device that watched over 256 strands of one voter could no longer read

A model found this, in the part `stress`.

**How it showed.** An app with no copies followed 300 strands, and 29 of 30 reads got `overloaded`.

**Cause.** Each watched strand keeps a call open, and those counted among the device's 256. Nor did anything keep one member from taking all of a voter's 2,048 holds.

**Fix.** Calls for live queries are counted apart. A device gets 512 holds, and a member 64 in a strand. Beyond those it asks every second.

**Cost.** A device can have 1,024 of a voter's 4,096 calls.

**Test.** `TestADeviceThatWatchesManyStrandsOfOneVoterCanStillRead` and `TestNeitherAMemberNorADeviceTakesAllTheHolds`.
