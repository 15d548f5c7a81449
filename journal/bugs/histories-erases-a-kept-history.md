# `histories` could erase a kept history

A model found this by reading.

**How it showed.** On a tight disk it wrote its three copies regardless, and the archive, which may take half of the room left, gave way.

**Cause.** It checked no room, and kept the other history's pages outside the folder for temporary files, which the archive doesn't count. So did the report on an abandoned copy.

**Fix.** Passing files go to that folder. The files that stay must fit beside the strand's archive, or the command fails with `disk_full`.

**Cost.** The archives of the node's other strands are not counted.

**Test.** `TestComparingHistoriesCostsNoKeptHistory`.
