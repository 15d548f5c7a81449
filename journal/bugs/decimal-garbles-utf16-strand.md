# Decimal arithmetic stored garbage in a strand of UTF-16

A model found it, testing the operator's tools. No release had it.

**How it showed.** In a strand imported from a SQLite file of UTF-16, `SET balance = decimal_sub(balance, '10.00')` turned `100.50` into two Chinese characters.

**Cause.** [Keeping the sign of zero](old-phone-misreads-rebuilt-index.md) read each result as text, which converts it to UTF-8 in place. SQLite had already chosen its encoding, and stored those bytes.

**Fix.** A result that has been read is set again. Nothing else reads a function's result, and the engine's other tests, run once on such a strand, showed no more wrong values.

**Cost.** None.

**Test.** `TestDecimalResultsAreStoredInTheStrandsEncoding`.
