# The commit rule

Forty members pay each other 400 times a second, 100 ms from the leader, and aborts must not halve that. Everything must stay serializable.

## Rows or results

The usual optimistic rule aborts a transaction if a row that it read or wrote has changed. In a model of the busy strand (free CPU, no loss, a payment gives up after 5 s):

| The application | Rule | Commits/s at 100 ms | At 170 ms | Aborts per commit at 100 ms |
|---|---|---|---|---|
| asks `balance >= ?` | abort on changed rows | 165 | 110 | 24.3 |
| asks `balance >= ?` | abort on changed results | 399 | 399 | 0 |
| reads its own balance | abort on changed results | 271 | 168 | 11.1 |
| reads both balances | abort on changed results | 165 | 110 | 24.3 |

PostgreSQL's SERIALIZABLE measured 46 a second on a similar load. Changed pages would be worse than rows, since 60 accounts share one page.

So the device records its statements and a digest of what the application saw, and the leader runs them again. If every digest matches, the application would have done
just the same at that place in the order. Phantoms need no special case, and constraints and capabilities are enforced by the same run.

With real SQL in virtual time, one transaction in flight for each member and a round trip of 100 ms, the guard committed 379 a second with no aborts, a raw read of
one's own balance 224, and anything that depends on the previous transaction, such as an automatic row id, 10. That last figure is why row counts and row ids are validated
only if the application took them. No rule of validation can help an application that decides on a raw value in its own code.

The price is that the leader runs all SQL, at about 30 µs a payment.

## What counts as seen

Rows, their order and types, column names, and errors with their messages. A statement that succeeded on the device and now breaks a constraint is a *conflict*, not a rejection:
the application would have seen the error, and might have handled it. Only a missing capability or a limit is final at once.

Results under 16 bytes travel as they are, and others as 16 bytes of SHA-256. A fast hash would let one member craft rows that pass for what another saw.

A property test runs overlapping transactions through record and replay, and each again on plain SQLite at its place in the order. A transaction must conflict exactly when plain SQLite
shows something different, and the databases must end equal. Its 20 histories have 1,003 commits, 410 conflicts and 85 rejections.

## Who may write what

The first plan was to check capabilities in SQLite's authorizer. That fails in four ways.

- It runs only when a statement is compiled, so each member would need its own statement cache.
- It doesn't report conflict clauses. `INSERT OR IGNORE` overrides the clauses inside triggers: it skipped a debit's CHECK and kept the credit.
- It reports a foreign key's cascade as if the member had written it.
- It isn't told of a row erased by `ON CONFLICT REPLACE`, of a chosen row id, or of a table's new name.

So there are three layers. A small lexer finds the statement's verb, target and clauses, which are cached with it and checked against the member on every run. The authorizer refuses
what nobody may do, and must agree with the lexer about the target. The preupdate hook checks each row that the statement itself changes.

The lexer has to split text exactly as SQLite does. `$a(')` is one parameter and `?1ON` is two tokens, and either could hide a keyword from a simpler one.

Letting an interactive transaction go on after an error opened one more hole. SQLite keeps the first half of a statement after `RAISE(FAIL)`, so a member could
commit a trigger's credit without its debit. For members without `write`, a statement that may be survived runs in a savepoint. The leader pays for that only when the record says that it failed.
