# The check of a rebuild refused a sound migration, and passed a lossy one

A model found both, testing [that check](gorm-migration-cascades.md).

**How it showed.** A migration that saved and restored a child was rejected if the child's `DELETE` trigger wrote elsewhere. One that rebuilt the parent and then the child emptied the child with no error.

**Cause.** Every row that changed beneath a `DROP TABLE` was put down to a key's action, but the children's triggers run too. And dropping the child excused its loss, though a copy took its place.

**Fix.** Only tables that `ON DELETE` actions lead to are counted. Dropping the child is no excuse once an `INSERT` has selected from what was left of it.

**Cost.** A migration that restores the lost rows into the child's copy, and also fills that from the child, is rejected.

Any later write to the child still excused the loss, and so did a rollback to any savepoint. [One rule](../dropping-tables.md) has replaced the check and its tests.
