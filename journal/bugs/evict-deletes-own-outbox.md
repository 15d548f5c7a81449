# An eviction deleted a member's own strand and outbox

A model found this, in the part `operator`.

**How it showed.** A node had been a strand's host, and had then joined it as a member. Evicting that strand's creator deleted the replica and a queued write.

**Cause.** The record of who had brought the guest outlived the membership, and an eviction didn't look at the outbox.

**Fix.** The record is written or deleted in the batch that saves the membership, and every erasure refuses while a write has no verdict. We first let the roster decide who is a guest. But whoever has a host's address chooses the link, and could have made a guest that can't be evicted.

**Cost.** Nothing. A record that an earlier release left stays, so such a strand can still be evicted once its outbox has settled.

**Test.** `TestAFormerHostThatJoinsAsAMemberIsNoGuest`, `TestForgettingKeepsAWriteThatIsLeftInDoubt` and `TestAnOldHandleForgetsNothing`.
