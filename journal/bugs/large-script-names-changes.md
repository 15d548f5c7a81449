# A large script was refused for naming a table `changes`

A model found it, reviewing the changes to what a transaction shows (`review-c`).

**How it showed.** A Hrana script that was too large for one transaction got `too_large` if it had `CREATE TABLE changes(what)`, a trigger that uses `last_insert_rowid()`, or a `BEGIN` … `COMMIT` that uses its own id. Other large scripts run in parts.

**Cause.** A script is [kept whole](failed-script-stops-early.md) if one part would need another's count or id. The test for that was any of the functions' names before a bracket, anywhere.

**Fix.** It looks for a call with no arguments, outside a trigger's definition, and with no write before it in the same transaction. It also knows a function whose name is quoted.

**Cost.** None.

**Tests.** `TestALargeScriptRunsInPartsUnlessOneRecallsAnother` and `TestOnlyAScriptThatRecallsAcrossItsTransactionsMustStayWhole`.
