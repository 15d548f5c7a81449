# A second relay on one folder reset the month's count

A model found this, in the part `ops`.

**How it showed.** It started at another port with the same key, and wrote 0 over the first one's count.

**Cause.** Only the port kept two relays apart.

**Fix.** A relay locks its folder.

**Cost.** A file `lock` in the folder.

**Test.** `TestASecondRelayCannotUseTheFolder`.
