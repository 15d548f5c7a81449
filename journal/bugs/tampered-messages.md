# One message from any strand's voter could crash or hang a node

A model found these, with a test that it wrote for the purpose.

**How it showed.** Anyone can found a strand, and invite a phone or a server that holds others. With one field of such a voter's real message changed:

- an append with an entry out of sequence made Raft loop until the node was out of memory;
- an offer of 2³² pages had a copy hash zeros for hours, with the strand's pages locked;
- a member id that was not UTF-8, in a redemption's result, made the joiner panic.

**Cause.** Voters are trusted with their strand, so little of what they say was checked. The earlier test made messages up, and those seldom pass the first check of a term or an id.

**Fix.** Each is checked where it enters. A name can also come from crafted pages, which no tampering reaches, so encoding now replaces bytes that are not UTF-8, where it panicked. The new test runs every kind of request, and hands nodes altered copies of the real messages. It needs no schema, so it reaches the encodings that messages carry as bytes. Over 700 seeds found nothing else, and nothing from members who don't vote. `-tamper-seeds` sets how many it tries; keys are random, so a seed doesn't always repeat.

**Cost.** None.

**Test.** `TestAVotersTamperedMessagesHarmNoOtherStrand` and `TestAMembersTamperedMessagesHarmNobodyElse`; `TestAnAppendWhoseEntriesDoNotFollowOneAnotherIsDropped`, `TestAnOfferOfMorePagesThanAStrandHoldsIsRefused`, `TestARedemptionsResultMustBeText` and `TestAStringThatIsNotUTF8IsCleanedAsItIsEncoded`.
