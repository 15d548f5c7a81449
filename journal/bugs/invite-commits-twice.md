# `invite` committed two invitations if a tab took over

A model found this, in the part `browser`.

**How it showed.** 54 calls made 57 invitations, over eight changes of tab.

**Cause.** A tab repeats its calls to the new worker, and changes of membership had no key.

**Fix.** `invite`, `revoke`, `remove` and a push address now go under the call's own key. The invitation's key is derived from that and the device's, so a repeat is the same request and gives the same link. One table says, for each call that changes something, which failures of a repeat are final. `migrate` has no key, so only `invalid` is.

**Cost.** Each such change stores a key.

**Test.** In `web/test/answers.test.ts`, "a change of membership that a tab repeats is made once".
