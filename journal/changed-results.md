# Results that differ between SQLite 3.54 and 3.55

Both releases have SQLite 3.54.1. An index holds what its functions gave when each row was written, so every changed result can make one stale.
The two versions' code was compared function by function, and half a million random calls were run in both. FTS5's tokenizers are the same. These are not:

| What | 3.54 | 3.55 |
|---|---|---|
| `decimal_add('-1.50', '1.5')`, and so `_sub` and `_mul` | `-0.00` | `0.00` |
| `decimal_cmp` and `COLLATE decimal`, with a negative exponent | `1e-2` is over `0.5` | Right |
| The date modifier `+24:00`; years below 0; `floor` after some modifiers | Adds nothing; other text; an earlier day | Right |
| `strftime('%J')`, `printf('%.0e', 250.0)` | | The last digit, rarely |
| `printf('%#08x')` | The width leaves out `0x` | Counts it |
| `round(x)` just below a half | Up | Down |
| The text `inf` as a number | 0 | Infinity |
| `substr` of an empty blob | NULL | An empty blob |
| `REGEXP` with `^` before an alternative, or with more after `$` | Misses matches | Right |
| [The default of an added column](bugs/upgrade-changes-added-default.md), in older rows | `'0.00'` | `'0.0'` |
| JSON5's hexadecimal numbers of 64 bits, and some malformed JSONB | | Other values |

Only the first and the default come of ordinary values, and neither of their results is a wrong number. So [they stay as they were](bugs/old-phone-misreads-rebuilt-index.md), but for rare defaults. For the rest, the leader [checks and rebuilds indexes](bugs/write-runs-before-reindex.md) before any write.

| Option | Why not |
|---|---|
| Go back to 3.54 | Its FTS5 [corrupts an index](bugs/edited-document-outlives-delete.md) in plain use. One Go module holds both FTS5 and SQLite, so they can't be of two versions |
| Keep all of 3.54's results | Most were wrong answers, and dates and patterns would have to be written again |
| Check every index on an expression or with a condition | It takes seconds for each million rows, and `lower(email)` has not changed |

A read through such an index could still be wrong, until [the quarantine](quarantine.md).

What a reader of this release might do before the rebuild was measured on a million rows with a sound index on `date(at)`, which is suspect like any other. None of it was kept.

| Attempt | Result |
|---|---|
| Check the table before reading it | 1.6 s on a server, for a query of 5 ms. Under an old leader that is due again after each write |
| Read around the index | 0.4 s for that query. And ties come in another order, so a transaction that reads them would always conflict with the leader's replay |
| Refuse until the leader has checked | Built later, for each statement. For whole tables, an upgraded phone with no majority would lose its stale reads of every table with such an index |
