# Each write that was refused for memory held up the others

A model found this, in testing [the fix that passes the lead to a voter with more memory](large-write-kills-voter.md), which caused it.

**How it showed.** The one voter with more memory had a full or hung disk. Each refusal stopped all writes for half a second, and a member who repeated the write cut payments from 17 a second to 5.

**Cause.** Every refusal offered that voter the lead, and writes wait until an offer is taken up or times out.

**Fix.** A voter that is out of room gets no such offer, and any other at most one a minute. In 20 s of refusals no payment then waited with a full disk, and one with a hung disk.

**Cost.** After an offer that failed, the large write may wait a minute for the next. A hung voter still costs half a second a minute while the write is repeated.

**Test.** `TestARefusedWriteDoesNotKeepOfferingTheLeadToAVoterThatCannotTakeIt`.
