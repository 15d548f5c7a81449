# An R\*Tree took its node size to the next strand

A model found this, in the part `isolation`.

**How it showed.** Two strands of one schema were imported from files with different page sizes. After one's R\*Tree was read through a view, the other's was called malformed, and a sound write was refused.

**Cause.** A virtual table keeps its settings for as long as the schema is loaded, so a connection that has used one must reload its schema for another strand. The authorizer was the witness, and SQLite switches it off while it works out a view's columns.

**Fix.** The constructors of FTS5, R\*Tree and `geopoly` mark the connection themselves. Marking every schema that has a virtual table would be as safe, but would end the sharing for payments that never touch one.

**Cost.** None. An ordinary table whose name ends in `_node` or `_config` no longer ends the sharing.

**Test.** `TestATreeThatIsReadThroughAViewKeepsItsSettingsToItself`.
