# Keys in 22 bytes

**Decision:** every replica keeps every key, sorted by member and packed into rows that each fill a page. [The format](../docs/formats/keys.md) has the bytes.

## The problem

A key was a row with an index: 85 bytes on every replica for 30 days, so 39 keyed payments a second would fill a strand. It was also 130 bytes of each payment's delta.
Each new key dropped only two old ones, so a burst stayed until half as many had followed. The target was 24 bytes.

## Options

Only the last was built. The others' figures are by arithmetic.

| Option | Why not, or why |
|---|---|
| A trace in the common pages, and results in pages that only storage gets | Two kinds of page, each with its checksum, through the store, catch-up and voting. A payment's results take 3 bytes once they share a form, so it would save almost nothing |
| An append-only trace, indexed in the leader's memory | The least delta. But a strand that wakes must read it all: 13 MB at a payment every 4 s |
| Sorted runs that are merged, or filters over the trace | 10 to 20 page reads for each lookup, and merges of megabytes that every subscriber is fed |
| A plain table whose row id is the hash | SQLite adds 6 bytes a row, and nothing can be shared: 30 bytes |
| Hash buckets that are appended to, and split in two | A third of each is empty on average, and half at times, since they all split together: 27 to 38 bytes |
| **Sorted pages that share out their keys with six neighbours** | One page read and one written. A move is one copy in the delta |

Three things make a record 17 to 21 bytes:

- **Names are compared within one member.** So nobody can make another's key collide, whatever it computes, and 9 bytes are enough against accident. One hash of member and key would need 13 to resist a search.
- **Outcomes share a form,** which is their bytes less the row id. That knows nothing of a payment, and serves a rejection's text too.
- **Numbers keep only their low bytes,** as many as the page's range needs. A position after a recovery would take 8.

## What it gains

| For one keyed payment | Before | Now |
|---|---|---|
| At rest, with 20 members and keys expiring (now `TestAKeyTakesUnder28Bytes`) | 85 | 21.8 to 22.9 |
| The delta alone; in runs of 16 (`BenchmarkDelta`, before [cells](cell-deltas.md)) | 486; 423 | 368; 320 |
| The same alone, with cells, once the session no longer repeats the key's results | 156 | 147 |
| Writes that clear an expired burst of 10,000, to a twentieth | 4,750, by arithmetic | Under 200 |

A recovery from a phone's copy has every key with its results, as before.

## What it costs

- **It saves the leader no time.** Finding and storing a key took about 10 µs, and took 14 in a profile before the last trimming. There are two statements in place of four, but each copies 4 kB, and repacking is a fifth.
- A write that returns rows, or inserts two with ids of their own, has a form to itself: its results' bytes more. So has a key whose member has few, for the id's 19 bytes.
- The digest had 32 bits, like a session's, so one misuse of a key in 4×10⁹ passed for a repeat. It [now has 64](bugs/half-a-digest-passes-for-a-repeat.md), and a key takes 27 bytes.
- The pages now show which member made each keyed commit. The old names hid that from anyone who couldn't guess the key.
- Old rows are named by a hash of member and key, so they can't be moved. For 30 days after an upgrade each new key is looked up in both tables.
- An expired key may stay a quarter of its life longer. A shorter life applies only to later keys, since the earlier were promised theirs.

## Wrong guesses

The first version made 33 kB of garbage for each key, and not 7. It kept repacking pages, since the row id falls behind the position, and so fell below its column's range. That column now has room on both sides.
It also repacked a page as soon as one key had expired, which in a steady state is every few inserts. It now waits until the page is full, or a key is overdue.

## What a review found

- **One write could drop a gigabyte.** Repacking deleted the large outcomes of every expired key in up to 35 pages, and each deleted page is overwritten in that write's entry. With 100 such keys, another member's payment freed 26 MB. A write now drops about 1 MiB.
- **A short life counts a repeat's time in the outbox.** A write's own resends are safe, since its session remembers them (`TestAResendThatOutlivesItsKeyPaysOnce`). But a second attempt that is queued, and arrives after the key has gone, pays again. The leader can't tell it from a first, and rejecting every keyed write of that age would end offline payments. So the manual says to give it an expiry.
- **The migration to level 1 reads every old row,** to date the last commit that a withdrawal could miss. Writes wait 1.1 s for each million keys, measured in memory. Level 2's adds one table.
- **The two levels stay apart.** Folders of level 1 exist, and only a rise in level gives them that table.

Columns, forms, the sharing of pages and their bounds held. Members' ids are hashes of one length, so none can sort into another's keys.

## Tests that changed

| Test | Change |
|---|---|
| `TestKeysDatedByAFastClockDoNotKeepLaterOnes` | It counted rows after 31 days. It now repeats all 23 keys after 38, since an expired key may stay that long, and demands that exactly the ten old ones run again |
| The test of a request's one row, in `node/requests_test.go` | It counted two rows for two keys. It now counts one row, and two records in it |
| `TestACommitFarIntoAnOldRequestIsFound` | It writes its old rows itself, since the product no longer can |
