# Removing a healthy voter beside a full one stopped the strand for good

A model found it, testing the core (`core`).

**How it showed.** With three hosts, of which the strand had outgrown one, `hosts remove` of another left two voters and no majority. No change of members could then commit.

**Cause.** A seat was removed once a majority of the rest had spoken lately. A full voter answers heartbeats, and drops every entry.

**Fix.** Only voters that have caught up with the leader's log count.

**Cost.** A removal now also waits while the voters that it would rely on are full, or over two seconds behind.

**Test.** `TestNoVoterIsRemovedIfCommitsWouldThenNeedAFullOne`.
