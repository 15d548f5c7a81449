# A member that stayed behind made `recover` pass over two recoveries

A model found it, testing the fix for [recover-adopts-removed-admin](recover-adopts-removed-admin.md), which exposed it (`late-seats`).

**How it showed.** The second of two recoveries was by an admin that the first had appointed. A sleeping admin's `recover` dropped the commits of both, when a member was online with a commit that the first had lacked.

**Cause.** That member's roster was made to judge every founder, though it can't know of appointments in a recovered strand.

**Fix.** It judges the first. A later founder is refused only if that roster has removed it, and `recover` names the member whose word it took.

**Cost.** None.

**Test.** `TestAMemberThatStayedBehindHidesNoSecondRecovery`.
