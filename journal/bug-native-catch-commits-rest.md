# The native client commits the rest of a transaction whose body catches an error

A model found it, reviewing the changes to what a transaction shows (`review-c`). It is open.

**How it shows.** In `db.transaction`, a loop runs a statement that was prepared outside, for 1, 2 and 3, and skips failures as one that skips duplicates does. Rows 2 and 3 are stored, 1 is not, and `COMMIT` fails.

**Cause.** The `libsql` package [closes its stream](bug-prepared-outside-splits-transaction.md) behind such a statement. The node fails that one, but the next come on new streams.

**What failed.** Behind a proxy we ignored the `close` and answered with a live baton, with and without a response to the `close`. Version 0.5.29 drops the baton either way.
Its next request is then like any new client's, and only the TCP connection could tie them, which a proxy shares among clients.

**Test.** `clients/js/native.test.js` has it, as expected to fail.
