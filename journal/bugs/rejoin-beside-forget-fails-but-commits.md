# A second join beside `forget` gave a final error, and had used its link

A model found this, in the part `network`.

**How it showed.** A device that had left joined again while its app called `forget`. It got `invalid`, and the strand had admitted it.

**Cause.** The join looked for a forgotten strand before it looked at whether it had been admitted again.

**Fix.** That case gives `unknown_outcome`.

**Cost.** None.

**Test.** `TestAJoinThatIsForgottenAfterItsLinkWasUsedIsInDoubt`.
