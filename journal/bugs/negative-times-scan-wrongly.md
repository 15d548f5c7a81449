# Times before 1970 in milliseconds scanned as the year -51901

A model found this, by reading the code behind the clients.

**Cause.** The library picks a number's unit by its size, but takes every negative one for seconds.

**Fix.** A negative number is read in the coarsest unit that gives a year from 0 on.

**Cost.** None.

**Test.** `TestASmallIntegerIsAUnixTime`.

## What no rule can mend

**An integer from 1,721,060 to 5,373,484** is both a Julian day at noon, which a `DATETIME` column stores as an integer, and a Unix time early in 1970. Two programs can store the same value and mean either. SQLite's `auto` also reads it as a day.

**A `time.Time` argument beside `CURRENT_TIMESTAMP`.** Every release has stored `2026-05-04T03:02:01.000000000Z`, and SQLite stores `2026-05-04 03:02:01`. Within a day, all texts of the second form sort before all of the first.
So no one text sorts rightly among both, and the driver can't know which a column holds. Changing the form would make every comparison with the times already stored wrong in the same way, and equality would never hold. `datetime(?)` gives SQLite's form.
