# `vouch` was undone at once on a host that had missed a change of relay

A model found this, in the part `core`.

**How it showed.** The host voted for a moment, and then logged that no relay had its mark.

**Cause.** Once it voted it learned of the new relay. That had no mark, which gave the disk a new id, and so ended the seat that had just been vouched for.

**Fix.** `vouch` first draws that conclusion, which a run does only once, and vouches for the new id. A mark that accuses the disk still stops it.

**Cost.** Vouching for one strand while no relay answers makes the node's other strands call their rolls again.

**Test.** `TestVouchingOutlastsALaterRelayThatHasNoMark`.

It [came back for an only voter](../old-bugs-again.md#one-regression), once that needed its relays.
