# A strand at its limit of invitations was never repaired

A model found this, in the part `pools`.

**How it showed.** With 2,000 links open, each move failed with "too many invitations are open".

**Cause.** The pool's invitation counted like any other.

**Fix.** A pool may pass the limit by 100.

**Cost.** None.

**Test.** `TestAPoolCanInviteAHostAtTheLimitOfInvitations`.
