# Links took a strand past its hosts' quotas

A model found this, in the part `ops`.

**How it showed.** A member made and revoked 800 large links. The hosts passed their quota, and not even `remove` committed.

**Cause.** Changes of the roster were held neither to the voters' room nor to the member's share, and a link's row is never deleted.

**Fix.** A non-admin's invitation is refused with `disk_full` unless 16 pages are free within both.

**Cost.** Members can't invite to a full strand. Admins can.

**Test.** `TestAMembersLinksDoNotOutgrowTheHosts`.
