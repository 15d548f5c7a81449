# `recover` passed over a running voter with one bad page

A model found this, in the part `backups`.

**How it showed.** The last of three hosts had every commit and one rotten byte. `recover` went on from the admin's older copy at once, with no `--lost`.

**Cause.** A damaged replica answered the survey with `catching_up`, which means that it has nothing.

**Fix.** A survey makes it fetch its bad pages from the surveyor or other members, and it counts as silent until it has. So the recovery uses it, or refuses and names it.

**Cost.** A voter that can't be mended needs `--lost`, even if it holds nothing more.

**Test.** `TestARecoveryUsesOrNamesADamagedVoter`.
