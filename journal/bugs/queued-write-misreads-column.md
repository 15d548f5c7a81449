# A quoted column that had been renamed became a string

A model found it, testing the clients (`clients`), and another found it testing offline writes (`offline`).

**How it showed.** A phone queued `require("spent" <= "credit", …)`, and a migration renamed `credit`. The guard passed, as every number is less than a text, and 500 of a limit of 100 was spent.

**Cause.** A missing quoted name on the right of an operator was taken for a string. We had assumed that programs put only parameters there.

**Fix.** It is a string only where no column can have gone: in the rows of `VALUES`, in a `CREATE TABLE`'s own constraints, and in an index on a table that the same transaction created. Imports stay lenient.
Three more ways to the same result are closed. `ADD COLUMN` and `ALTER COLUMN` loaded their expressions as a stored schema, where SQLite always allows such strings. And restoring or importing an export requoted a view or trigger whose column had gone.

Keeping the leniency for typed scripts was weighed. But a program's text arrives by the same routes, and a script that is run after a migration is misread just the same.

**Cost.** `SET colour = "blue"` and `WHERE state = "new"` now fail, with SQLite's advice to use single quotes.

**Test.** `TestAQuotedNameThatHasGoneIsAnError`, and the view `room` in `TestAStrandsOwnExportCanBeRestored`.
