# The key that `sql` prints for a repeat paid twice if the repeat was queued

A model found this, in the part `apps`.

**How it showed.** `sql` lost its node, and printed its automatic key. The repeat was queued under that, waited for longer than keys last, and paid again.

**Cause.** A queued write with an automatic key may wait for ever, since that key was taken to be new.

**Fix.** A key that is made for a direct write says so in its text, and is held to a key's life like any other. That travels with the key by every route, which a flag on the request would not.

**Cost.** Those keys are seven characters longer.

**Test.** `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew`.
