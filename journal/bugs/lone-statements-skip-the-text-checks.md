# A lone statement skipped the checks of a script's text

A model found this, in the part `connectors`.

**How it showed.** In `statements`, a no-break space lost a `PRIMARY KEY`, and a bare carriage return a `WHERE`.

**Cause.** Only splitting a script checked it.

**Fix.** Each statement that is given to a node is checked as its arguments are bound.

**Cost.** A few searches of each statement's text. A name with such a space needs quotes.

**Test.** `TestALoneStatementThatSQLiteWouldMisreadIsRefused`.
