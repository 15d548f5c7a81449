# One creator took twelve times its limit

A model found this, in the part `pools`.

**How it showed.** Hosts allowed each creator 3 MB. One made 40 empty strands and wrote 0.9 MB to each. The hosts filled, and another strand lost its history.

**Cause.** Each strand had an overdraft of 1 MiB for an admin's writes, and more for the leader's records. A voter never named less room than one page, so the leader didn't know that other strands had taken the same overdraft already.

Mending only that still let 16 strands take 15 MB of 2. A write of under 1 MiB ran on the room that its leader had last heard of, and every idle strand had heard of the same room.

**Fix.** A voter also names its *debt*, which is how far the creator's other strands have overdrawn, and the leader takes that off both overdrafts. A host that is in the minority takes it off its grace. One creator's debt costs no other its overdraft. A voter that limits creators also names the size to which the strand may grow unasked, and a larger write first gets a grant.

Giving the overdraft only to writes that delete something was dropped, since any write can delete a row.

**Cost.** On hosts with `--host-bytes-each`, a write that adds more than 16 KiB may take a round trip more, if its creator has many strands or little room. An overdrawn creator may have to delete in its large strands first. A leader of an older program keeps to neither figure.

**Test.** `TestACreatorCannotMultiplyItsOverdraftByMakingStrands`.
