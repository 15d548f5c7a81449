# An imported script stored rows for a member who doesn't exist

A model found this, in the part `sql`.

**How it showed.** A schema file ended by giving `strand_member()` an account. After `create --from`, that belonged to the member `''`, on a device of all zeros. `strand_position()` was 0.

**Cause.** The script runs in a plain file, with only a time and a seed.

**Fix.** Those three functions fail there, and say to run the statement afterwards. Passing the founder in was the other way. But its id follows from the strand's, which is made only once the import has succeeded, and a restore's position isn't known until it commits.

A refusal alone would have stopped dumps with a `CHECK (payee != strand_member())`. So a stored check still gets the old answer, which like a founder's id is none of those in the file. The authorizer tells the two apart, as it hears of every call but those.

The first fix ran such a statement again with checks off. A tester showed that the second run saw the first one's `changes()` and row id, and that `OR IGNORE` then kept rows which it should have skipped.

**Cost.** A script that stored or compared those empty values must move the statement.

**Test.** `TestAnImportedScriptStoresNoIDOfNobody` and `TestAnImportedScriptRunsChecksThatAskWhoWrites`.
