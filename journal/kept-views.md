# Kept views and photos

## The problem

A confined member's phone had no stale read, so its app was empty offline. And on a device with a copy, one photo of 2 MB hid a payment from 60 members for 35 s.

## Kept views

A browser already kept the results of live queries, at one position and sent as edits. A kept view is such a result, and a stale read runs in a window whose panes have those rows. Only the chosen options were built.

| Question | Option | Judgement |
|---|---|---|
| Where a stale read runs | Insert the rows into a real database | A column's affinity would convert the values of a compound view, and no table can have a computed column's lack of one |
| | A window over the results | Chosen. It compares as the voter's window does. Searching 10,000 rows with `LIKE` takes 6 ms |
| How the device learns collations | From the result's header | It has only declared types, so `name = 'ADA'` would differ offline for a `NOCASE` column |
| | By SQL that tries each column | Its text depends on the columns, so a migration would need a second pass |
| | One fixed text that the engine answers | Chosen. Each view is two live queries |
| Where the results are | In Pebble, as a record | A revoked view would stay in its log and tables until a compaction |
| | A file that is replaced | Chosen. Most rounds move only the position, so that has a small file of its own |
| Positions never going back | Refuse a stale read that is older than the last fresh one | The app would be empty just after it was last online |
| | Bring the views up to each fresh read first | Chosen, as in browsers. It costs a round trip on a busy strand |

The first form of `KeepViews` started a goroutine that subscribed, and then waited for a round. The wait often ran first, found nothing to wait for, and gave up.

A round ends at its first failure, and a kept result that it has not reached is dropped. Results of over 2 MiB came after new queries, so a mistyped live query could take a large view off the disk for a round trip. Kept ones now come first. One that follows a newly revoked view is still missing for that long.

## Photos

They needed no code on a node. The first schema had one row for each hash, whoever posted it. A member's own quota then told it whether anyone had a file that it could guess, since that one was free. `TestAMemberCannotTellWhetherAHiddenFileIsOneThatItGuesses` fails with that key. Each owner now has a row.

`strandlab market --members 60 --rate 5 --photo 2000000 --cap-mbit 16`, one run each, on four cores of a machine whose load was 70:

| `--viewers` | Posting took | The next payment showed | The slowest later one | The last viewer waited |
|--:|--:|--:|--:|--:|
| 0 | 4.2 s | 152 ms | 219 ms | |
| 5 | 6.9 s | 333 ms | 431 ms | 4.5 s |
| 59 | 6.4 s | 1,241 ms | 1,282 ms | 75 s |

The last row misses the second. There 118 MB are asked of two relays at one instant.

## What a second reader broke

- After a removal or the strand's deletion, a stale read asked for the `read` capability. It now gives `removed`. The manual had also said that members keep what they hold of a deleted strand, which kept views don't.
- With one voter of the fifth release among three, `keep` succeeded, and the views were dropped when that voter next answered. Only a member with `read` can meet this, since `select:` needs every voter upgraded. The manual now says so.
- A restore and a recovery take rows and grants out of the kept views, and now have tests. After `join` has followed a recovery, the lost rows stay for 8 s more, and the first stale read says that it may lack the device's own commits.
- The photos' quotas held against `OR IGNORE`, `OR REPLACE`, texts and many rows in one statement. They don't bound a listing's title. The browser's tests of `file` passed six runs of six.
