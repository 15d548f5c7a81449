# The wallet cut off a nine-digit balance

A model found this, in the part `wallet`.

**How it showed.** On a phone, −999,999,911 read as −999,999,91.

**Cause.** The balance had a fixed size of type.

**Fix.** It shrinks to fit.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "a balance of nine digits fits a phone".
