# A payment waited 37 s behind a lone writer's entry

A model found it, testing the core (`core`).

**How it showed.** On links of 200 kB/s, the only device that had written lately stored 3.5 MB, and a phone paid a second later.

**Cause.** A lone writer's 4 MiB went in one entry, whatever the link, since nobody was thought likely to wait behind it.

**Fix.** The limit is 256 KiB, unless a staged write has reached the largest chunks within the last minute, which shows a fast path. A program that makes up to 1 MiB of pages from a short text still runs in its place.

**Cost.** On a fast link, a lone writer's first large write in a minute is run twice and staged, in about seven round trips between voters.

**Test.** `TestALoneWritersLargeWriteOnASlowLinkDoesNotHoldUpTheNextPayment`. `TestALargeEntryReachesACurrentFollowerByTheFeed` now starts with such a first write, to get its large entries.
