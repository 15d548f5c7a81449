# A restarted leader never began its tenure beside outgrown hosts

A model found this, in the operator's tools.

**How it showed.** Of three hosts, one needed a copy that it had no room for, and one was a little over its quota by an admin's overdraft. The third crashed and came back, and the strand had no majority from then on.

**Cause.** The new leader had no report from the host that was copying, and so counted it as having any room. It didn't say that it kept to the second host's room, which then refused the term's first entry. The cure, asking for room and finding the first host silent, ran only in a tenure.

**Fix.** It runs as soon as the voter has won the election.

**Test.** `TestARestartedLeaderKeepsAHostThatIsJustOverItsQuota`. One restart showed the bug one time in six, so it makes twenty.
