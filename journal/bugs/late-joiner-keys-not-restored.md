# A restore left out the keys of a member whose admission was lost

A model found this, in the part `members`.

**How it showed.** The member opened the same link on a new phone, got the same id and its restored rows, and paid again under a key that the file held.

**Cause.** Those keys were passed over, as no device was thought able to act as that member.

**Fix.** All the file's keys are taken over.

**Cost.** None.

**Test.** `TestARestoreKeepsTheKeysOfAMemberWhoJoinsAgainByTheSameLink`.
