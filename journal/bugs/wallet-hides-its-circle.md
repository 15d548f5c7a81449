# The wallet never showed the circle that it had joined

A model found it, testing the clients and connectors.

**How it showed.** The wallet was killed during a join that got no answer. Its member then joined another circle, which used up the link, but the page stayed on the join form.

**Cause.** The wallet looked only at its node's first strand, which was the unfinished join.

**Fix.** It forgets an unfinished join before it joins or founds, so that it can't end up in two circles. It shows the first strand that has a member, which mends a wallet that was already stuck.

**Cost.** None.

**Test.** `TestAWalletThatWasEndedInMidJoinShowsTheCircleThatItJoinsNext`.
