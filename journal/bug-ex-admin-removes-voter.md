# A removed admin that removes the true voters on its own history never goes back

A model found this, in the part `operator`, while testing other fixes. It is open.

**How it showed.** An admin that had been removed ran `recover`, and then removed the voter that it took for lost. When that voter returned, the former admin went on acknowledging, and a phone that had followed it by a link stayed with it. `status` only warns.

**Cause.** This came with the ruling `contested`, by which a stolen admin's voter can't undo the recovery that removed it. A device can't tell the two cases apart. The ruling stays, since without it a thief takes back every device after a true recovery, where this needs each user's consent to a false one.

**Towards a fix.** With `--grant` the voter is made an admin only on the false history. That form can be closed by recording in the appeal who was an admin before the move.

**Test.** `known-issues/operator/ex-admin-removes-voter.py`, which is expected to fail.
