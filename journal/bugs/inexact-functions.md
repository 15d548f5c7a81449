# acos, asin, log2 and pow lost many digits

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** `acos(0.9999999925681909)` differed from SQLite's from the ninth digit, and `log2(1.0000000000031457)` from the fifth.

**Cause.** Go's versions subtract nearly equal numbers there, and its `Pow` squares repeatedly in 53 bits.

**Fix.** Near 1 they use forms that subtract nothing, and `pow` squares in 128 bits.

**Cost.** `pow` allocates if its exponent is over 2.

**Test.** `TestInexactFunctionsMissOnlyTheLastBits`.
