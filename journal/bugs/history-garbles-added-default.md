# The history recorded garbage for an added column's default

A model found this, in the part `record`.

**How it showed.** After `ADD COLUMN price TEXT DEFAULT 9.99`, deleting an older row recorded its price as `1.9991590273549711e+37`, and `undo` wrote that back.

**Cause.** SQLite's preupdate hook works out the default of a column that the row lacks. The Go library takes four bytes of the module's stack before that call, which leaves it out of line, so the number is printed from the wrong offset: the garbage's upper half is the lower half of 9.99. The other four bytes are its neighbours in the same frame, and no other strand's data.
The hook also differs from a query in two milder ways: it leaves a whole number in a `REAL` column an integer, and reads `0.00` on a text column as `'0.0'`.

**Fix.** The recording asks whether the hook has used a default, and then gets the value by adding a like column in an empty database. Aligning the stack would have left the milder faults, and taking such commits' rows from the pages would have hidden them from devices with no copy. Of the hook's other users, an index build reads only keys, which no row lacks, and the guess at contended rows is only a hint.

**Cost.** One more connection is opened, once for each such column and writer's connection. The check reads two of SQLite's structures. Records of earlier releases keep their values in the feed, but `undo` takes theirs from the pages.

**Test.** `TestARecordHasTheValuesThatAQueryGaveARowOlderThanItsColumn`, and the seeded `TestARecordIsTheDifferenceBetweenItsStates`.
