# `recover --lost` went through beside voters that had returned

A model found it, testing the fix for [recover-misses-member](recover-misses-member.md), which caused it (`late-seats`).

**How it showed.** While `recover` waited for a phone, three voters that had been called lost returned and acknowledged 25 commits. All were lost.

**Cause.** A device named as lost was asked once, at the start of a survey that now lasted 22 s.

**Fix.** It is asked again for as long as others are waited for. If most voters answer, `recover` checks the need again, and refuses.

**Cost.** None.

**Test.** `TestARecoveryStopsIfVotersThatWereCalledLostReturnWhileItWaitsForAMember`.
