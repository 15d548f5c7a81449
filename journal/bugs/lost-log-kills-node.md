# A node died with whatever read its log

A model found it, testing the operator's tools (`tops`).

**How it showed.** Once the reader of its standard error had gone, a node or relay died of SIGPIPE at its next log line. By its manual, systemd takes that for a clean exit, and doesn't start it again.

**Cause.** That is what a Go program does with a broken standard output or error.

**Fix.** Both ignore the signal. Other commands still end with their reader.

**Cost.** Log lines are lost until it is restarted.

**Test.** `TestAServerOutlivesWhatReadsItsLog`.
