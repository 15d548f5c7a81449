# The shell stored U+FFFD for bytes that were not UTF-8

A model found this, in the part `clients`.

**How it showed.** At a terminal in Latin-1, `café` was committed as `caf�`. The same text in a file was refused.

**Cause.** The line editor decodes runes, and gives that sign for each bad byte.

**Fix.** The shell refuses a text with the sign, and the whole of a transaction that it begins. The cost is that the sign itself must be typed as `char(65533)`.

**Test.** `TestTheShellStoresNoSignForBytesThatItCouldNotRead`.
