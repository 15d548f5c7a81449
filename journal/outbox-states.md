# The outbox's stages, and a position in place of a clock

## The problem

At a54737ec a queued write could pay twice in three listed ways, and a new one could be called committed without running. Each came of one need: the strand dropped keys by itself, so the leader had to know a write's age, and only the device could say. The outbox had gathered three clocks for that (the strand's last time, the machine's uptime, and its own clock as a check on the uptime), and each fix had left a narrower case.

An entry's state had no name either. It followed from six fields that a dozen places set, and the state that was shown could change with no field changing at all. That is how a write that had expired unsent came to show `maybe_undone`, after a restore that had nothing to do with it.

## A position in place of an age

The strand now keeps its keys until an admin's commit forgets them. So a write need only say whether it was made before that commit, and it does so with the last position that its device knew. Too low a position gets a write refused, and too high a one could pay twice. So the only rule is that it is never raised.

| What happens to the device | The position becomes | Why |
|---|---|---|
| It follows a recovery or a choice | The lesser of itself and the last that both histories share | Later ones mean nothing there |
| It queues a write in the middle of that move | The same | The outbox moves before the membership does, and the write would otherwise name a history that has been left |
| The strand is rolled back | 0 | Positions are given out again, and the device can't tell from where |
| It opens an earlier release's entry | Its `queued_after`, in the present history | Those releases already lowered it at each move |
| It has only a write's id | 0 | The id holds no position |

The first draft of the rule lowered the position wherever verdicts are asked for again. But a device with no copy asks for all of them at every move, so each recovery would have made all its keyed writes `spent`, in any strand that had ever forgotten a key. A rollback now has its own call.

**Cost.** After a rollback, keyed writes that were sent again at first ended as `spent` if the strand had ever forgotten keys. They now [carry marks](ledger.md#what-a-second-reader-broke). For a leader of level 3 the outbox still stores one date, the strand's time as last heard. It no longer moves that on by the uptime, so until the level rises, a device that hasn't asked the voters anything for 28 days has a keyed write rejected, though it is new.

## Stages

Nine stages and five causes, with a table of the moves that are allowed. One function makes every move, and panics on any other before anything is stored. Only three causes move a settled entry: a history that is left, a restore, and a repeat's outcome.

| Option | Why not, or why |
|---|---|
| Store the stage, and migrate | It needs a new folder format and a rewrite of every entry, which a full browser can't make. A tab of the last release, which may still take the device over, would leave the stage stale |
| **Derive it from the fields that every release has stored** | Kept. No migration, and the folder format stays 3 |

Neither was measured: the first fails on the full browser, whatever its speed.

The guess that a later restore may have brought back a rejected write is deleted. A restore now brings back lost rows only under an admin's waiver. **Cost:** after a waiver, a write that was rejected before the restore stays rejected, though the file may have its rows. One that has no verdict yet still gets `maybe_undone`.

We first deleted the note of which restores came before a write too, and a test caught it: a write that was queued unaware of a restore, committed, and was then lost by a recovery got `maybe_undone`. Its first commit now places it again.

A recoverer's queued writes were held back so that a newer export could be restored first, and could expire meanwhile. That procedure is gone, and the holding back with it.

## Merging a repeat

A settled entry used to answer for its key until it seemed a key's life old, which took a clock again. Now only an entry with no verdict does. The exception is an automatic key, which the command line and a browser's tab make up so that they can repeat one call. Nobody uses that for another write, and without the exception one call could leave two entries.

## Counting lost dismissed writes

The outbox kept the last 256 dismissed commits, and reported a loss of 300 as 256. No bounded record can be exact for every loss, since the count after each possible fork gives back every position.

| Option | A loss of all 1,500 | A loss of the last 1,100 of 1,500 |
|---|---|---|
| Keep the highest position that was dropped | "At least 256" | "At least 256" |
| One count for all that were dropped | 1,500 | "At least 257" |
| **32 more traces, each of which stands for a run of earlier ones** | 1,500 | "At least" a number within a fifth of the truth |

The first two rows are by reasoning, and a test demands the third. Neighbours are folded where the pair is smallest beside all that follow it. A separate record of counts was the first design, but a second, deeper recovery could then lose writes with no entry to dismiss, and so no way to end the warning. A folded trace is an entry.

A rollback within one history listed nothing again, since no move tells the device where it began. Each message already named the last committed write, and now names a dismissed one if that is later. If the leader lacks it, the outbox asks for its traces from the newest until one is there. The test first failed in some runs: the request to confirm was dropped if it came while the outbox was held.

## A browser's `unsent`

It knew only of keys that had left since the page loaded.

| Option | Why not, or why |
|---|---|
| Never set it for a write with a key | Always true, but the wallet keys every payment, and would warn that each may have gone through |
| A record for each key | Unbounded, and a start reads them all |
| Put the key in a filter as it is queued | A batch that replaces a record may use the room that is kept for verdicts |
| **A Bloom filter of 16 KiB, written before a direct write leaves or an entry is dismissed** | Kept. Entries speak for their own keys until then |

A missing block holds every key. So a full browser deletes the block that it can't write, and damage and older releases need no case of their own. The tabs' own record of keys is deleted. **Cost:** one more IndexedDB commit before a direct write with a new key, and at a keyed write's dismissal; queueing has none. That was not timed. A browser that joined under an earlier release never again sets `unsent` for a keyed write, and by the filter's formula one new key in a hundred loses it after 13,000.

## Size

The package grew, from 2,951 lines to about 3,170. The four deleted files had 321. The stages' table, the folded traces, the search after a rollback and the filter of keys took more than that, and a leader of level 3 still needs its dates.
