# Erased history came back with a host that had been off

A model found this, in the part `hosts`.

**How it showed.** `--keep` was shortened and later lengthened while one host was off. Members were then shown a deleted row again.

**Cause.** Each voter trims by the present setting, and nothing recorded the shortening.

**Fix.** The settings keep the latest time that a shortening has reached, and no voter keeps or fetches anything before it. Lengthening records nothing, since on an idle strand that is how an admin saves a history which the next commit would expire.

**Cost.** One more time in the strand's settings.

**Test.** `TestErasedHistoryDoesNotComeBackWithAHostThatWasOff`.
