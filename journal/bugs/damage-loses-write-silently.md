# Damage took a queued write, and nothing said so

Found by a model, in the part `offline`.

**How it showed.** One block held a small outbox and its strand's membership. A ticket brought the strand back, with an empty outbox and no warning.

**Cause.** The time of the damage was kept only in the memberships that survived it.

**Fix.** The node keeps it, and every strand that it takes afterwards warns of it. So does `doctor`, if no strand has come back. A folder that was restored, copied or emptied now gets a warning of its own.

Writes of which no record is left still get no verdict. Queueing must work with no network, so nothing else has ever heard of them.

**Cost.** A folder that was only moved warns for 30 days too, since nothing tells it from a backup. Hosts don't.

**Tests.** `TestAStrandThatDamageTookWarnsWhenItIsBack`, `TestARestoredOrEmptiedFolderWarnsOfItsOutbox`.
