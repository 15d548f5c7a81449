# A script's error named the line of a comment

A model found it, testing the clients and connectors (`clients`).

**How it showed.** An earlier comment held the failing statement's text.

**Cause.** The line was found by searching for the text.

**Fix.** It comes from the offset at which the statement was cut.

**Cost.** None.

**Test.** `TestAScriptsErrorNamesTheLineOfItsStatement`.
