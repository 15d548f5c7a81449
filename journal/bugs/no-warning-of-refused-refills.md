# `status` and `doctor` didn't warn when only refilling was refused

A model found this by reading, and it was then reproduced.

**How it showed.** A strand with many free pages got `disk_full`, with no warning before or after.

**Cause.** The warning counted free pages as room. Voters told only each other how many pages their disks let the strand use.

**Fix.** An answer to a probe carries that number too, and the warning goes by the lesser room.

**Cost.** One more field in the answer.

**Test.** `TestStatusWarnsWhenOnlyRefillingIsRefused`.
