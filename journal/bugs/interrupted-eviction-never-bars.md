# An eviction that was interrupted never barred its guest

A model found this, in the part `operate`.

**How it showed.** The power failed just after the host had left. It then deleted the guest by itself, the repeat gave `not_found`, and the admin added the host again.

**Cause.** The bar was written after the leaving.

**Fix.** The host first notes that an eviction has begun, and bars a guest with such a note when it deletes it. A refusal drops the note, as does being added again.

Writing the bar itself first failed: `hosts add` could no longer undo a half-done eviction, and a refusal on a full disk hung.

Cost: one more sync. An eviction that begins on a full disk has no note.

**Test.** `TestAnEvictionThatIsCutShortBarsTheGuestOnceItHasGone`.
