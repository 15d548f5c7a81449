# ADD COLUMN was refused beside an author's CHECK

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** With `CHECK (author = strand_member())` and another member's row, a `STRICT` table could gain no column, and no table one with a check.

**Cause.** SQLite runs `quick_check` after adding such a column, which evaluated every check as the admin.

**Fix.** The statement runs with checks off, and then the new column's own are verified.

**Cost.** None.

**Test.** `TestAddingAColumnWritesNobodysRow`.
