# A live query missed changes

A model found it, testing situations from public bug reports (`field`).

**How it showed.** Watches of an FTS5 index over a content table, of `sqlite_sequence`, of a pragma and of `strand_position()` stood still. So did one that compared a column with the time.

**Cause.** A live query woke only if a commit named a table that it read. Commits name the tables that statements write, and not what SQLite keeps on its own account.

**Fix.** The list is trusted only for ordinary tables. A query that opens a virtual, shadow or internal table, is a pragma, or asks for the position wakes at every commit. One that asks for the time runs every second.

**Cost.** Those queries run more often, searches and `json_each` among them. Each still takes half a core at most.

**Test.** `TestALiveQueryWakesForAllThatCanChangeIt`.
