# A Hrana script that passed a limit was left half done

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A script emptied a table, to refill it through a temporary one. It passed a limit, was run again in parts, and the `DELETE` committed alone.

**Cause.** The test for a temporary table or a changed setting covered other failures, but not `too_large`.

**Fix.** It covers both.

**Cost.** Such a script gets `too_large` even if its parts would have worked, as one that only switches foreign keys off might.

**Test.** `TestAScriptThatNeedsStateIsNotRunInParts`.
