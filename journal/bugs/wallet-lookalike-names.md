# Two payees in the wallet could look the same

A model found this, in the part `wallet`.

**How it showed.** "Ben" with a Cyrillic letter stood beside "Ben". A waiting payment showed only the payee's initial, and the credit dialog named nobody.

**Cause.** Names were shown as they came.

**Fix.** A name in other letters than the viewer's own, or with invisible ones, is shown with part of its id. Waiting rows and the dialog name the member. Names that look alike within one alphabet, as with I and l, are not caught.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "names that look alike are told apart, and the credit dialog says whose it is".
