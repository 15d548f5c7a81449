# A pool never moved a guest that one host couldn't open

A model found this, in the part `hosts`.

**How it showed.** A strand stayed on two working hosts beside a free one.

**Cause.** The pool judged only whole hosts.

**Fix.** A host reports that it can't open some strand. Its fellows then ask where it votes, and treat it as dead for a guest in which it has been missed for `--replace-after`. It refuses to be given that guest again. A list of ids in the report was rejected: the host never learns that they have moved, so a bounded list would never get past its first.

**Cost.** Four health polls for each `--replace-after`, while some host has such a strand.

**Test.** `TestAPoolMovesAGuestThatOneHostCannotOpen`.
