# The wallet said "try again" of a payment that was made

A model found this, in the part `wallet`.

**How it showed.** The wallet was killed between saving a payment and replying. Retyping the amount made a new id, and paid twice.

**Cause.** The page took any failed request for one that had done nothing.

**Fix.** A write with no answer is shown as unconfirmed, kept in the browser through reloads, and sent again under its id whenever the wallet is heard. "Try again" is said only when nothing was sent.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "a payment whose answer is lost is made once, and so is one that never arrived".
