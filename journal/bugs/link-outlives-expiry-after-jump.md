# After a corrected jump of a clock, links did not age while the voters were off

A model found this, in the part `ops`.

**How it showed.** An only voter's clock had once been a day ahead. A later link for 10 s still admitted a device after the voter had been off for 25 s.

**Cause.** Both of a link's expiries came from clocks that never go back, so both were a day ahead of the right clocks that they were compared with.

**Fix.** A link has a third expiry, by the wall clocks as they stand when it is made: the voters', or the median with the relays' if that is later, so that a voter which is merely slow doesn't shorten it. It can end a link, and never prolong one.

**Cost.** Eight bytes after the secret in `strand_private_invitations`, which earlier releases ignore. Links made before keep their two expiries.

**Test.** `TestALinkAgesWhileTheVotersAreOffAfterAClockWasCorrected`.
