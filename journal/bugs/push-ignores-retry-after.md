# A wake-up ignored `Retry-After`, and was dropped

A model found it, testing other systems' bugs on this one (`field`).

**How it showed.** A push service asked for a wait of 70 s. The leader posted at 0, 20 and 60 s, and gave up.

**Cause.** Only the answer's status was read.

**Fix.** The next post to that address waits for as long as was asked, up to an hour. A date is read against the answer's own `Date`, so the clocks needn't agree.
The service's other addresses are not held back: any member could then have an address of its own throttled, and silence everyone's.

**Cost.** A throttled address keeps one of its strand's 4,000 places for longer.

**Test.** `TestAWakeUpWaitsForAsLongAsTheServiceAsks`.
