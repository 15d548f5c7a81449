# With no copy, the feed of all strands left out one that had begun a history

A model found this, in the part `review`.

**How it showed.** A backend with no copy read `/v1/changes`. An admin started a history, and the feed gave none of its commits in 11 minutes.

**Cause.** The feed went by the saved outline, which nothing renewed while the strand was not otherwise used.

**Fix.** While such a feed is open, the node renews the outline of each strand that has no copy and seems to keep no history. Its feed then starts at the first kept commit. A live query on each strand would be quicker, but a storage device takes only so many.

**Cost.** One small request every 15 s for each such strand, and as long a delay for its first commit.

**Test.** `TestTheFeedOfAllStrandsNoticesANewHistoryWithoutACopy`.
