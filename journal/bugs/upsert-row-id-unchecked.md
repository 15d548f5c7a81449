# An upsert's row id, or its lack of one, was not validated

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** An upsert was shown row id 1 and committed where it only updated, so an order was stored under another member's id. One that was shown no id committed where it inserted. Testing the clients found the second half too.

**Cause.** The leader compared the connection's last id, which outlasts statements, and not whether this statement had inserted. The device recorded nothing if there was no id.

**Fix.** "No row id" is a taking of its own, and a row id must be one that the statement inserted.

**Cost.** A new kind of taking. A leader of the second release reads it as a row id, which can only add conflicts. A keyed interactive transaction with such an insert, begun before the upgrade and repeated after it, is `invalid` and names the first commit.

**Test.** `TestWhetherAnUpsertInsertedIsValidated`.
