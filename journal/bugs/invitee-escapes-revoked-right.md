# A member kept a right that its role had lost, by way of an invitation

A model found this, in the part `apps`.

**How it showed.** It had invited a second identity with `--can`. A migration then took `update:accounts` from the only role, and that identity kept it.

**Cause.** `--can` gives no role, and only invitations that named a role were checked against the issuer's.

**Fix.** A member who has a role, and is no admin, can give no right to write or invite except by a role. Passing a role's losses down to its invitees was the other way, but it can't tell an inherited right from one that an admin has since granted. The cost is that such a member can no longer give a part of its right to write.

**Test.** `TestAMemberCannotTakeItsRolesRightsOutOfTheRole`.
