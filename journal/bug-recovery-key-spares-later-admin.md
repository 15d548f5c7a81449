# A recovery key can leave the lost device an admin

A model found this, in the part `fixes`, while testing other fixes. It is open.

**How it showed.** The only voter's clock was ahead while an admin joined, and was corrected at a restart. That admin's recovery key then removed nothing, without a word. The last release removed the device.

**Cause,** by reading. `removeLost` takes a device that joined after the key was made for one that was invited back, and compares dates. But the strand's time can go back, since `memory.save` doesn't store it for a batch that holds only a redemption. It should compare positions, and the time should be stored.

**Test.** `known-issues/fixes/recovery-key-spares-later-admin.py`, which is expected to fail.
