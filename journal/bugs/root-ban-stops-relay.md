# A ban by root could keep a relay from starting

A model found this, in the part `ops`.

**How it showed.** With umask 027, `relay ban` said "Banned", never acted, and the relay's next start failed.

**Cause.** The umask closed the new folder of bans to the relay's own user.

**Fix.** Each ban sets the folder's mode.

**Cost.** None.

**Test.** `TestTheRelaysOwnUserCanListBansThatAnotherHasMade`.
