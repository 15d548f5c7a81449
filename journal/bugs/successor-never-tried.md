# Strands swapped their only relay for a successor that nobody had reached

A model found this, in the part `operator`.

**How it showed.** A relay was restarted with a mistyped `--successor`. Its strands listed only the dead address from then on.

**Cause.** Any successor that a relay named was offered to the strand as its replacement.

**Fix.** It is offered once it has accepted this device with the pass that was named, and while it still answers.

**Cost.** Nothing.

**Test.** `TestASuccessorIsOfferedOnlyOnceItHasTakenTheDevice` in `relayconn`.
