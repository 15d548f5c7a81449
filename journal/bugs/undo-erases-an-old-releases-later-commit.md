# `undo` erased a later commit that an earlier release had led

A model found this while it tested devices of mixed releases.

**How it showed.** Under the last release, one commit set `paid = 1` by mistake, and a later one did so in earnest. After the upgrade, undoing the first left the invoice unpaid.

**Cause.** An old step has no footprint, so one was derived from its changed rows. A write of an equal value changes none.

**Fix.** A later step with no footprint meets every claim, both at the voter that skips records and at the device that checks them.

**Cost.** Of the commits from before level 3, only the last can be undone. The others need SQL or `restore --at`.

**Test.** `TestAStepOfAnEarlierReleaseMayHaveWrittenAnEqualValueAnywhere`.
