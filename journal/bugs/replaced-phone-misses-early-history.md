# `log` lacked the commits from while a member had no device

A model found this, in the part `members`.

**How it showed.** A member's only phone was removed, history was turned on, and the member got a new phone. Its `log` began at its own joining, with no error.

**Cause.** [The first fix](new-phone-loses-the-history.md) notes when a member joined as its device is removed, but only while history is on.

**Fix.** Turning history on notes each member that has no device. That costs one entry in the settings for each.

**Test.** `TestAMemberSeesAHistoryThatBeganWhileItHadNoDevice`.
