# The strand's time went back by up to a second at a change of leader

A model found this, in the part `core`.

**How it showed.** With one slow voter, the first commit of a new leader was dated 0.8 s before the last of the old.

**Cause.** The time is stored only when its second changes, so it was that of the second's first batch.

**Fix.** A leader starts from the end of the stored second. My first version did that whenever the head reopened, which threw away the time that had run on since, and `TestTimeRunsOnWithOneWrongClockAndOneVoterAway` caught it.

**Cost.** After a quick change of leader the time may stand still for the rest of that second.

**Test.** `TestANewLeaderWithASlowFellowShowsNoTimeBeforeTheLastCommit` in `node`.
