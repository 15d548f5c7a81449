# Scrubbing what earlier releases wrote

A commit clears [deleted rows](bugs/deleted-rows-linger.md) only from what it writes, and a newer SQLite doesn't drop the [old words of edited documents](bugs/edited-document-outlives-delete.md). Older data kept both faults, and the remedy was a line in the changelog.

Now the leader goes through each strand once: [stale indexes](changed-results.md) before any write, FTS5 and R\*Tree tables next, since those give wrong rows, and then every page. It takes one step of 1,024 rows or 256 pages with each batch, and makes batches of its own if there are none.
A join finishes the job first, as far as one batch can. The steps take no position. A restore, and the first batches of an import, clear virtual tables too, but rebuild none that is sound.

| Option | Why not |
|---|---|
| Clear pages as a donor sends them | Copies are proved by checksums |
| One commit | It would stop a strand of 2 GB for many seconds, and might not fit a delta |
| FTS5's `rebuild` for every table | It fails on a contentless one, changes one that indexes only some of its external content, and can't be done in steps |
| Keep the progress beside the strand's clock, so that an old leader's write would start the scrub again | Old leaders refuse a clock that isn't 8 bytes long |
| Start at the first write | A strand that is only read would stay wrong. It starts when the leader is first asked for the time |

**Cost.** The leader reads the whole strand once, and every replica gets the pages that change. On a strand of 140 MB from the last release, the first write took 14 ms, and the page file was clear of deleted rows when the node stopped 2 s later.

**Limits.** A search could be wrong until the scrub had reached its table, and what a leader of an earlier release wrote afterwards was not mended. So all that can give a wrong answer has moved to [the quarantine](quarantine.md), and the scrub now only clears deleted rows.

**Tests.** `TestOldPagesAreClearedOfDeletedRows`, `TestAScrubDropsTheOldWordsOfEditedDocuments` and `TestAStrandOfAnEarlierReleaseIsScrubbedOnceItIsUsed`.
