# Wide commits

Three faults made a commit cost far more than it changed. They looked like one, and had three causes.

## Members copied the pages

A flag on 60,000 rows cost each member 2 kB, and on 70,000 rows 71 MB. Past 64 MiB of pages a member [copied them](bugs/large-write-kills-phone.md), since it stored an entry before applying it, and one that its memory couldn't hold would kill it at each start.
Voters have since learned to [decode such an entry straight to the disk](bugs/large-write-kills-voter.md).

| Option | Why not, or why |
|---|---|
| Do just as a voter does | If the disk then refuses, a voter falls back on memory, or stops. A phone would lose its stale reads |
| Save the pages first, and store the entry afterwards | The pages would be ahead of the log while trimming and donors read it |
| **Store it as uncommitted, and let the saved pages say that it has committed** | A start already takes the pages' word for that. If saving fails, no start applies the entry, and the member copies as before (`2bed1972`) |

| Sent to one member, with the payments meanwhile | 200 MB | 2 GB | Before, at 1 GB |
|---|--:|--:|--:|
| Delete the oldest 10,000 payments | 0.19 MB | 0.11 | 0.2 |
| The next 30,000 | 0.92 | 0.70 | 79 |
| Set a bit in 660,000 | 1.35 | 1.34 | |
| The member's peak memory after those | 137 MB | 146 | |

Each is one run. Payments waited up to 2.1 s, for the second run of the statement.

## A rebuilt table went as new bytes

We took `too_large` at 80 MB of photos for a limit that needed a new mechanism. But a delta can copy from any page that it lists, and a rebuild lists all the old ones, since it zeroes them. The matcher indexed only pages that it had failed to spell, and a page of zeros is easily spelt.
It now indexes those too, if 32 pages and one in 32 are rewritten (`5bb65096`).

| Rebuilt, with all its indexes | Takes | Sent to a member | Leader's peak |
|---|--:|--:|--:|
| 200 MB of photos | 7.4 s | 0.7 MB | 546 MB |
| 100 MB of messages, beside 50 payments a second | 3.9 s | 5.6 MB | 355 MB |
| A ledger of 200 MB, of which payments waited 10 s | 21 s | 12 MB | 506 MB |

The limit was then that of 500 MiB of changed pages, so a table of 250 MB. [That has gone too](large-migrations.md).

## A search index ran out of time

Deleting 5,000 of 100,000 notes was `too_large`. That had nothing to do with deltas. FTS5's `secure-delete` rewrites a leaf for each word of each row, at 110 to 170 µs each, while merging a leaf takes about 300.

| Option | Why not, or why |
|---|---|
| More time | The strand's payments would wait half a minute |
| Delete plainly, and merge later | Until then a new member could read the words |
| Always merge | One deleted note would rewrite the index |
| Merge after the first run has timed out | It wastes 5 s, and a deletion that takes 4.9 gains nothing |
| **Count the rewrites, and start again with a merge once there are as many as leaves** | It doesn't depend on the machine (`9fd46668`) |

The first version waited for four rewrites a leaf, on a guess of 30 µs for each, and charged all runs to one budget. They took 0.7, 2.1 and 1.4 s, and it was still refused. Now they take 0.45, 0.7 and 1.6 s, and the run in its place is only the last.
A program can cause a merge only by rewriting as many leaves within its 5 s, so the merge gets 20. By that arithmetic an index of much over 100 MB never gets so far, and a large deletion from it is still `too_large`.

## What a second reader found

**A merge could keep deleted words.** A plain deletion leaves a mark that holds the word, and FTS5 drops those only in a merge whose output is on the top level. `optimize` aims there, unless all segments share a level.
But FTS5 moves old segments down to the level of a larger new one, and keeps the emptied levels. So after an edit of all 600 rows of an optimized index, the old words were still in its pages, for any later member to read. Of 32 random histories, 7 showed it.

| Option | Why not, or why |
|---|---|
| `optimize` twice | It leaves a lone segment alone |
| `rebuild` | An index with no content can't, and one with external content would change to match that |
| Add a row and delete it, for a second segment | It would have to suit every tokenizer and kind of content, and show in no counter |
| Check the result, and otherwise run again without a merge | It is safe, but that very edit would be slow again |
| **Do that, but first lower the count of levels in FTS5's record, if all segments share one** | It is one byte, and the merge then ends on the top |

The slow way is left for a transaction in which FTS5 has merged everything below the top by itself, as it does with `crisismerge` at 2. It may then be `too_large`, as before. After the change, 80 random histories left no word.

**What held.** With a voter and a member of `a54737ec` among five real processes, all had the same checksum after 72 MB of photos were rebuilt, and after each of four updates of 18,000 pages, around which a new member was killed.
A phone whose disk refuses such an entry copies the pages. No leap is ever that wide.
