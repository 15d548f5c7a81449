# After an upgrade, a strand's own exports couldn't be restored

A model found it, testing the operator's tools (`ops`).

**How it showed.** The strand had `'localtime'` in a view, which the first release took, or a check on `pow()`, whose last bit has changed.

**Cause.** An export was held to today's rules.

**Fix.** An export's definitions may name a time zone, and its rows are not put through checks that call an inexact function.

**Cost.** A restore can bring back a definition that fails when it is used, as it did before.

**Test.** `TestAnOlderExportIsMendedAsItIsRestored`.
