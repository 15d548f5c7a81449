# A shorter `history --keep` erased history without asking

A model found this, in the part `user`.

**How it showed.** `--keep 6m`, meant as six months, erased all but six minutes.

**Cause.** Only `off` asked first.

**Fix.** The command reads the present time, and asks if the new one is shorter. It also refuses a fraction of a second, which it used to round up in silence.

**Cost.** One more read.

**Test.** The script `history-questions` in `cmd/strandline/testdata`.
