# The wallet dropped a payment, and cleared its form

A model found this, in the part `wallet`.

**How it showed.** A second payment was submitted while the first was on its way. Only the first was made, and the form emptied as if both were.

**Cause.** A busy form ignored the submission in silence, and the first reply blanked whatever the fields held by then.

**Fix.** The page says that it wasn't sent, and clears only the filling that it sent.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "a second payment that isn't sent stays in the form, with a message".
