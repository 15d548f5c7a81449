# After one slow write, an admin couldn't remove whoever overloaded the strand

A model found this, in the part `core`.

**How it showed.** Eight members kept the leader busy. The admin made one write of 4 s, and its `remove` then got no turn within 15 s.

**Cause.** The member who has had least of the leader's time goes next, so a debt is paid off once for each busy member, and nothing bounded it. Changes of the roster waited in the same line.

**Fix.** A member's changes of the roster have a line of their own, with its own account, so a flood of them gains nothing. A debt is at most 5 s, the limit of an ordinary write. The report's 200 ms would have let a member with slow writes take most of the leader.

**Cost.** A member who changes both the data and the roster can get two shares.

**Test.** `TestAMigrationHoldsUpNoRemovalAndLeavesABoundedDebt` in `sequencer`.
