# A keyed request that two releases had led paid twice

Found by a model, in the part `review-b`, while reading the change that gave keys their parts.

**How it showed.** During a rolling upgrade, a request's first write committed under an upgraded leader, and its second under one that knew of no parts. Its repeat, after the upgrade, committed the second again. A withdrawal missed that commit too.

**Cause.** A key's rows were taken to be of one kind. Once it had a part, the leader no longer looked under its numbers, since the rows there might only echo the parts.

**Fix.** A row under a number says whether its places are known. A part whose places are free looks for rows that don't say so, and if there are any, it is judged as the repeat of an earlier release's request is.

**Cost.** Two bytes in each key's row.

**Tests.** `TestARequestThatTwoReleasesBeganIsFinishedOnce`, `TestAWriteWaitsForEveryRowWithNoPlacesToBeAccountedFor`, `TestAWithdrawalCountsTheCommitsOfBothReleases`.
