# Exact, or refused

## The problem

Several answers were wrong with no error. A time past 9999 sorted before today, so a sweep deleted its row. Text that wasn't UTF-8 came back with U+FFFD, and saving the row destroyed it. `pragma_foreign_keys` said 1 with keys off. Some joins of the catalog listed the system's tables.
The rule is now that what can't be given exactly is `invalid`, with the remedy in the message.

A search for more of the kind found four: NaN stored as `NULL` from Go and phones, JSON integers past 64 bits rounded, a phone's `Real` rounding integers past 2⁵³, and lone surrogates in a browser's arguments. NULs and infinities were already exact, or refused.
One can't be closed here: by reading, a phone's bindings replace a lone surrogate before Go sees it. The names of columns, and messages, still get U+FFFD.

## Text

| Option | Verdict |
|---|---|
| Refuse in the encoders | No. They also write a committed write's rows, and a client that is told `invalid` would pay again. A feed has no `CAST`, so one row would stop it for good |
| Always give the bytes | No. A client that expects a string would save `[object Object]`, or turn text into a blob |
| **Refuse queries, and give bytes for whatever has taken effect** | Chosen. JSON marks them as text, so they can be written back unchanged. Hrana has only the blob |

On a storage device, a batch's steps run together. A write may then have run behind a query that is refused, though the client takes it to be skipped. So that undoes the transaction.

**What it costs elsewhere.** A member who stores one bad byte now has everybody's queries of that column refused, where they saw a wrong letter. The example wallet's memos were open to that, and its triggers now refuse such text.
The first check, `REGEXP '\uFFFD'`, matched nothing, presumably since SQLite first seeks a literal prefix by its bytes. In brackets it agrees with Go's `utf8.ValidString` on 3,000 random strings.

## The settings as tables

The first plan refused `pragma_foreign_keys` everywhere. Public code uses it as a guard in migrations, and there it is right, since a write carries its connection's settings. So only a transaction that can't write is refused.
To answer a read exactly, its settings would have to travel to voters, or the query be rewritten, which misses views.

## The catalog

The first form refused every query that names a row id and fits none of the rewrites. That broke an existing test, whose row id was another table's, in another subquery. Now the statement is compiled once as it stands, and SQLite's authorizer says whose row id it reads.
`FROM 'sqlite_master'`, `pragma_table_list()` and `VALUES` had also listed the system's tables, and now hide them. Views and writes still see the whole catalog: what they say is true, and migrations' guards read it.

## A migration that was restored away

An admin, or any unsigned migration, was exempt from the rule that a migration never runs twice under one number. But the admin's own app migrates at each start, and ran the bad file again.
The cost falls on whoever restores an old export and wants the later, good files again. They need new numbers, or their SQL is run by hand if other strands share the folder.
