# A recovery key that was never shown ended the one on paper

A model found it, testing the clients.

**How it showed.** `recovery-key` met a stall, printed no key, and said "Don't repeat it". It had committed, so the key on paper was void, and nobody had the new one.

**Cause.** One commit makes a key and ends the earlier one. A call whose outcome is unknown returned no key, and got the advice that suits a payment.

**Fix.** The error carries the new key in a field of its own, in Go and JSON, and the command prints it. Exactly one of the two keys works once the outcome is known. The key stays out of the message, since messages are logged.

**Cost.** One more field in an error, which older clients ignore.

**Still open.** The `mobile` package's errors are only text, and a broken connection to the node brings no reply. Both say to make another key once the outcome is known. Sooner would not do: the call in doubt could still commit, and end that one. Ending the earlier key in a second commit would leave two alive after a crash, and no release's leader allows two.

**Tests.** `TestARecoveryKeyInDoubtIsHandedOver` and `TestARecoveryKeyInDoubtGoesOnlyToStandardOutput`. On the programs, the key that was printed in the stall admitted a new device. `TestARecoveryKeyInDoubtSaysThatTheEarlierOneMayHaveEnded` shows what is open.
