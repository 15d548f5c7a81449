# An original voted beside its copy, with a voter that held it to no claim

A model found the first case by reading. Go tests then showed it, and two more of its kind.

**How it showed.** A voter crashed, and a copy of its folder took the seat again with a claim. Then the original came back.

- A learner whose promotion had committed without it gave the original its vote, so that one term had two leaders.
- A learner that was promoted after the roll call had never heard of the claim. It and the original committed without an acknowledged write.
- An original that had been paused as leader, and a voter that had missed the next election, confirmed a fresh read that lacked a commit.

**Cause.** Only those in the roll call knew of a claim, and a learner ignored its own record, since it couldn't tell whether that was [outdated](move-during-new-seat.md#a-learners-outdated-claim). A reader looked at no claim.

**Fix.** Claims on a seat are numbered, so the later of two is known. Every message between storage members carries the claims that its sender knows, and the receiver saves any later one before it looks at the rest. So a learner has them before it can be promoted, and needs no rule of its own. Answers to a reader carry them too.

The number also settles two copies that claim at once: each voter keeps the first, so at most one has them all. And a disk that learns in a roll call of a claim that it doesn't descend from now counts as old.

Having a learner enforce only the claims of roll calls that it had been in was the other way. It would have left the second case open.

**Cost.** About 25 bytes for each claimed seat in every message between storage members, for as long as that seat is in the group. A leader's answer to a reader has a stamp, 22 bytes.

**Test.** The three in `internal/device/node/claims_test.go`.
