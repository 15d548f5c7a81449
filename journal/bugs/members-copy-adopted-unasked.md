# `recover` adopted a copy that any member could have altered

A model found this as it reviewed [the limits of a recovery](../recovery-limits.md#a-members-copy).

**How it showed.** A reader's device that claimed the highest index had its pages adopted, with whatever balances and roster they held. The admin was told whose they were only afterwards.

**Cause.** The survey took the furthest copy, whoever held it.

**Fix.** Of the furthest copies it takes one of a storage device, an admin, or the recovering member. If there is none, it refuses before it copies or moves, and names every device that is ahead. `--trust` takes one's copy, and `--lost` gives it up. Trust names a device, so one that turns up later with more needs its own. So does giving up: at first `--lost` with a member's name, meant for a dead server, also dropped that member's running phone, as a model found.

**Cost.** A recovery that needs a member's copy takes a second command, and a script that ran `recover` alone may now get `invalid`. Unlike the refusal for [a voter that is gone](../recovery-limits.md#a-running-voter-that-its-relays-call-gone), this one comes only when there is something to decide.

**Test.** `TestAMembersCopyIsAdoptedOnlyOnAnAdminsWord`.
