# An imported script stored rows for a member who doesn't exist

A model found this, in the part `sql`.

**How it showed.** A schema file ended by giving `strand_member()` an account. After `create --from`, that belonged to the member `''`, on a device of all zeros. `strand_position()` was 0.

**Cause.** The script runs in a plain file, with only a time and a seed.

**Fix.** Those three functions fail there, and say to run the statement afterwards. Passing the founder in was the other way. But its id follows from the strand's, which is made only once the import has succeeded, and a restore's position isn't known until it commits.

A refusal alone would have stopped dumps whose `CHECK` asks who writes. The manual already excuses imported rows from such checks, so a statement that fails for asking is tried again without checks, and all other checks are run on the finished file. Dumps of the manual's own first table used to be refused, and now import.

**Cost.** A script that stored or compared those empty values must move the statement. Rows under such a check are run twice.

**Test.** `TestAnImportedScriptStoresNoIDOfNobody` and `TestADumpsRowsNeedNotPassChecksThatAskWhoWrites`.
