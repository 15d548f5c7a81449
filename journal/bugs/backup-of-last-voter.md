# A voter that had been let go vouched for the other's old backup

A model found this by reading the roll call, and then showed it on the programs.

**How it showed.** One of two voters was removed, and stopped before it heard that its seat had gone. The other committed alone, and was later restored from a backup of the time when they were two. The removed one came back and answered its roll call. The backup voted, and a fresh read lacked an acknowledged commit. With the original still running, both could have committed.

**Cause.** A copy of one of two voters resumes because the other has every commit. That ends with a change that leaves the first alone, which the other has in its log but may never hear to have committed. Only a copy that had had a rival looked for such a change.

**Fix.** An answer to the roll names the voters after a pending change. A caller that would be the only one is judged as an only voter: it resumes after a move, and not as a backup. Beside an earlier release, which doesn't say, no copy of one of two resumes during any change.

**Cost.** One more field. If the voter that stays crashes within that round trip and only a copy of it is left, it needs `recover`, as it would a moment later.

**Test.** `TestABackupDoesNotResumeOnTheWordOfAVoterThatItsOriginalLetGo`.
