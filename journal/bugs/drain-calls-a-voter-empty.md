# A drain called a restored host empty while it voted in a guest

A model found this, in the part `pools`.

**How it showed.** A host got a guest back after a restore. `guests drain` said that it could be switched off.

**Cause.** The drain knew a guest only by its recorded creator, which the backup lacked.

**Fix.** It goes by the roster too, which a dormant strand remembers. A strand whose copy has yet to come counts as remaining.

**Cost.** None.

**Test.** `TestADrainNamesAGuestWhoseCreatorARestoredHostHasLost`.
