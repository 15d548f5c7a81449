# The `libsql` package closed a transaction that it had just begun

A model found it, testing the clients and connectors.

**How it showed.** After a conflict, `exec("ROLLBACK; BEGIN; debit")` succeeded, but the debit was discarded. The credit that followed committed alone.

**Cause.** The client takes the `ROLLBACK` and the `BEGIN` to cancel out, and closes its stream. The node refused a closed `BEGIN` only if nothing had run after it.

**Fix.** For such a client it is always refused. A second model found that a later statement's own error hid the refusal, which now replaces it.

**Cost.** That call fails. The `ROLLBACK` needs one of its own.

**Test.** `TestTheNativeClientIsToldOfATransactionThatItsCloseUndoes`.

**It came back** in an application that ignored that error too, since the client had left the stream. [The stream now rejoins the transaction](libsql-whole-exec-leaves-transaction.md): `TestTheNativeClientStaysInATransactionBegunWithARollback`.
