# A new strand was reported as created on hosts that could not vote in it

A model found this, in the part `recovery-fixes`.

**How it showed.** An upgraded app ran `create --pool` against hosts of the last release. It succeeded, and the phone stayed the only voter.

**Cause.** A new strand has its creator's level, and no device below that is given a seat. Such a host could still join.

**Fix.** The device that adds a host compares their levels. A pool's move passes over an older host before it invites it, and fails with that reason if there is no other. Adding one by its address ends unfinished with the same reason, and the host votes once it is upgraded.

**Cost.** None.

**Test.** `TestAddingAHostThatIsTooOldToVoteSaysSo`.
