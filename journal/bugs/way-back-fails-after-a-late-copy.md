# The manual's way back from an upgrade failed after a late copy

A model found this by following the manual with devices of mixed releases.

**How it showed.** Each device was stopped, copied and upgraded in turn, so the last copies had the new level. Going back, the old `recover` copied one of those over the admin's replica, and then refused it as `upgrade_required`.

**Cause.** A recovery checks the level only after its copy, and the manual allowed copies at any time.

**Fix.** The program that fails is released, so only the steps can change: every folder is copied before any is upgraded, and a device with a later copy stays off.

**Cost.** Each node is stopped twice.

**Test.** None, since it is the released program's behaviour. With all copies made first, going back worked with one voter, three, and three hosts.
