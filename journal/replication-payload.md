# What a log entry carries

**Decision:** copy/insert deltas of pages, whose copies may cross pages.

## The problem

Every device receives every commit, often through a relay, and the budget is 400 bytes a payment. Replicas should run no SQL: floating point
differs between architectures, and identical pages are what makes a checksum and catch-up possible.

## Options

Bytes for each payment on a ledger of a million rows with random keys, from an early experiment, raw and with zstd:

| Encoding | Alone | In batches of 8 | Encode | Apply |
|---|---|---|---|---|
| Whole pages | 31,934 / 11,110 | 16,953 / 7,068 | 88 µs | 21 µs |
| Changed runs of bytes | 1,827 / 1,375 | 1,752 / 1,196 | 15 µs | 3 µs |
| Also copies within the page | 1,323 / 929 | 1,282 / 878 | 20 µs | 3 µs |
| Also copies from other pages | 383 / 359 | 335 / 299 | 22 µs | 3 µs |
| Changed rows, applied by SQL | 99 | 99 / 86 | 2 µs | 39 µs |

Changed runs were the obvious guess, and are four times over budget. An insert shifts a page's array of cell pointers, and now and then SQLite rebalances
three or four sibling pages, moving nearly every cell. Only copies across pages see through that. Rows are smaller still, but need SQL on every replica,
special cases for DDL and virtual tables, and leave replicas with different pages. Pages of 1,024 bytes saved nothing.

## What was built

Most pages are edited in place, and are matched against their own old version alone. A page that would cost over 192 bytes that way counts as rewritten,
and only those are indexed. Three things were added to the experiment's format: runs of zeros, since deleted rows are erased; displacements relative to the last one;
and the rule that every added page is listed, so that a few hostile bytes can't describe a huge database. zstd saved 6% on a lone payment for 6 µs, so it starts at 1 KiB.

Measured on a different ledger, with no receipts table, so the sizes don't compare directly with those above (load average 58 to 115):

| | Bytes | Encode | Decode |
|---|---|---|---|
| 20 MB, alone | 319 | 14 to 19 µs | 9 to 13 µs |
| 20 MB, batches of 8 | 262 | 22 to 24 µs | 10 to 12 µs |
| 2 GB, batches of 8 | 285 | 21 to 23 µs | 12 to 13 µs |

Unlike the experiment's, these times include reading the old pages, hashing both versions and compression. Copying pages takes as much of the profile as matching does.
Encoding didn't get much faster than the experiment's 22 µs, and the next saving is there: a source that lends its pages instead of copying them.

## The checksum

One Merkle tree could have been checksum, index of changed pages and proof at once. But it would put SHA-256, about 2 µs a page and more for the path,
on every commit of every replica. A sum of XXH3 hashes is updated from the changed pages alone, and is about 1% of a payment's profile. Cryptographic digests are computed once
for each checkpoint, however often a page changed in between.
