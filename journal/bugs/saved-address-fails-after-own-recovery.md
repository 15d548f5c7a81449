# A saved key and address failed after their maker's own recovery

A model found this, in the part `user`.

**How it showed.** The only admin recovered the strand, and later lost her phone. Her paper gave `invite_invalid`.

**Cause.** A newcomer follows a recovery on the word of the admin whom its link names, and an address named none.

**Fix.** An address that an admin's device prints names that device, as its links do. `recover` also says to replace saved addresses, since those of other admins and of earlier releases still end.

**Cost.** Such an address is 34 bytes longer, and differs from the one that another device prints.

**Test.** `TestASavedKeyAndAddressOutlastTheirMakersRecovery`.
