# A libSQL client's `foreign_keys=OFF` is lost if it comes with a write

A model found this, in the part `connectors`, while testing other fixes.

**How it showed.** The pragma was sent in one call with `DROP TABLE IF EXISTS new_people`. A rebuild in a later call deleted every child row, with no error.

**Cause.** These clients close the stream after each call, and the setting ends with it. The node refused the pragma only if it had served no write.

**Fix.** Before it runs a request of such a client, the node works out from the text whether it would end outside a transaction with a setting changed. If so it runs none of it. That replaces the bookkeeping of what a setting had served.

**Cost.** A sound rebuild that leaves keys off, or `legacy_alter_table` on, is refused too, since it looks the same. It must switch the setting back, or switch keys off inside its transaction.

**Test.** `TestAForgetfulClientLeavesNoSettingForALaterCall`, and the real clients in `clients/`.
