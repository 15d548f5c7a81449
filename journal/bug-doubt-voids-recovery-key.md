# A recovery key that was never shown ended the one on paper

A model found it, testing the clients. Only its advice is mended.

**How it showed.** `recovery-key` met a stall, printed no key, and said "Don't repeat it". It had committed, so the key on paper was void, and nobody had the new one.

**Cause.** One commit makes a key and ends the earlier one. A call whose outcome is unknown returns no key, and got the advice that suits a payment.

**What was changed.** The error and the command say that the earlier key may have ended, and to make another once the outcome is known. Sooner would not do: the call in doubt could still commit, and end that one.

**Still open.** A user who ignores that has no key. Ending the earlier key in a second commit would leave two alive after a crash, and no release's leader allows two. Returning the key with the error needs a new form of reply in every interface. Neither was built.

**Test.** `TestARecoveryKeyInDoubtSaysThatTheEarlierOneMayHaveEnded` demands the advice, and shows the fault.
