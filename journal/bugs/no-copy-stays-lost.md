# A device with no copy never ended its search

A model found this by reading, while fixing how members find the voters.

**How it showed.** After it had once missed the voters, such a device kept its hints and widened every search for the rest of its run. If a hint had led it to them, it kept the old list of relays for up to ten minutes.

**Cause.** A search ends when the replica has caught up with the leader, and it has none.

**Fix.** When a leader answers it again, it fetches the outline, which has the list, and then ends the search.

**Cost.** One outline after each outage, and at most one a minute while only a hint works.

**Test.** `TestADeviceWithNoCopyLearnsTheListAndDropsItsHints` in `node`.
