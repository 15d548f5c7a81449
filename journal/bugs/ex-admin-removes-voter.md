# A removed admin that removed the true voters on its own history went on acknowledging

A model found this, in the part `operator`, while testing other fixes.

**How it showed.** An admin that had been removed ran `recover`, and then removed the voter that it took for lost. When that voter returned, the former admin went on acknowledging, and a phone that had followed it by a link stayed with it. `status` only warned.

**Cause.** The ruling `contested`, by which a stolen admin's voter can't undo the recovery that removed it, left the device working where it was.

**Fix.** A contested device halts, durably, until its user opens the address of either history. [consent.md](../consent.md#a-contest) says why it can't choose by itself.
A recovery also records who is an admin, so a voter that only the false history has made one calls every device back unaided.

The same ruling had four gaps on the thief's side, which the tests then showed. A device went back to the thief if it had not yet copied the removal, if the stolen device had been demoted first, or if the thief had handed the strand to another voter. And `hosts add` counted as a user's choice to go back.

**Cost.** A thief who removes the recovering admin stops the recovered strand's members once, each until its user has run `join`. Going back waits up to 3 s for the recovered strand's voters. Three records and one reply have new fields, which earlier releases ignore.

**Test.** `internal/device/node/contest_test.go`.
