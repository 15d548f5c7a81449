# An emptied phone that had no relay of its own doesn't find its strand

A model found this, in the part `members`. It is open.

**How it shows.** A node that ran with no `--relay` is emptied but for its key, and started with its strand's relay. It finds nothing, until it is given a link to join by.

**Cause.** A node files its tickets only at its own relays, so this one never filed any.

**Why it is open.** It could file them at its strands' relays. But most phones have no relay of their own, so each would then look up and leave lasting records, in a room that storage devices need too. That has not been built or measured.

**Test.** `TestAnEmptiedPhoneThatHadNoRelayOfItsOwnFindsItsStrand` is expected to fail.
