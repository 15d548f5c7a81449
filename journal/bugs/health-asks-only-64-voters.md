# `/health` asked only 64 fellow voters

A model found this, in the part `pools`.

**How it showed.** A host had 66 guests, each with its creator's device as the other voter. One of those died, and `/health` gave 200.

**Cause.** The same 64 were always asked, and the rest were taken for present.

**Fix.** Up to 512 are asked at once. Any more take turns, and their last answers are remembered. The list of peers still has 64.

**Cost.** A check may open 512 dormant strands, and sends a probe to that many phones. With 10,000 fellows, a death shows within 23 checks.

**Test.** `TestHealthAsksTheFellowsThatItDoesNotList`.
