# A pool removed a member whose machine had once been one of its hosts

A model found this, in the part `pools`.

**How it showed.** An admin invited a drained host's machine as an admin, and added another with `hosts add`. Within a minute the pool had removed both.

**Cause.** A strand's record of its pool keeps a dismissed host, so that the pool may add it again. Nothing took it out when it came back by another invitation.

**Fix.** Any redemption that is not the pool's own ends the pool's say over the device. Whatever the record says, a pool is in charge only of a host whose member can do no more than read. That covers the records of earlier releases, and a host that is made an admin where it stands.

**Cost.** A host that an admin grants more than `read` is no longer the pool's, so the pool adds another.

**Test.** `TestAPoolLeavesAloneAFormerHostThatAnAdminBringsBack` and `TestAPoolLeavesAloneAHostThatHasBeenMadeAnAdmin`.
