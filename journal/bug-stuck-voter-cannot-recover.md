# `recover` is held up by the device's own unfinished copy

A model found it, testing the operator's tools (`tops`). It is still open.

**How it showed.** A voter with room for one copy had filled its disk with the start of a second, and then outlived the other voters. The first `recover` there failed with `disk_full`. A second, 15 s later, worked with nothing freed by hand. Nothing was lost.

**Cause.** A recovery needs a little room for its own records, and doesn't first give back what the unfinished copy takes. On a simulated disk it waits in `Survivor.startHistory` until it is given room. What frees the real disk after the first try was not traced.

**No fix was tried.** A recovery may itself go on with that copy, if a holder of later commits answers, so when to drop it needs care.

**Test.** `TestADeviceRecoversThoughItsUnfinishedCopyFillsItsDisk` is expected to fail.
