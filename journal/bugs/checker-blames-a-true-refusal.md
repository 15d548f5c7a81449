# The checker blamed a true refusal

The simulation found it, on seed 7, and a model traced it. Part: tests.

**How it showed.** One of four voters was cut off from two others, but not from the leader. Its payments and remote reads worked, and its fresh reads got "2 of 4 storage members answered". The checker said that it had reached a majority all the while.

**Cause.** The checker took any commit or remote read as proof that the node itself had a majority. Those need only a leader that has one, but a fresh read asks the voters itself. A second model confirmed from the trace that the refusal was true, and within the promises.

**Fix.** The simulation records when its barriers, taken together, keep a node from a majority. Only then, and only for a fresh read, must the proofs be fresh reads too. The first form excused every node at the edge of a partial partition, which that model found too loose.

**What was shown.** The first form passed the very run that had failed. A seed's run changes with the build, and with the final form seed 7 no longer reaches the case, so only the checker's own stories show that one.

**Limit.** Such a node could ask its leader for a fresh read, and doesn't.

**Tests.** The two stories "a fresh read's no_quorum…" in `internal/lab/check`.
