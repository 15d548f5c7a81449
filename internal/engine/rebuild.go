package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

// Migration tools change a table by copying it and dropping the original. They count on foreign keys being off, as SQLite's
// are at first, or switch them off and ignore a refusal. With them on, the DROP TABLE would silently empty the table's children.
// So a DROP TABLE may change no row of another table.

// noteCascade follows a row that changes while a table is being dropped. Only a key's action reaches deeper than that table.
func (c *conn) noteCascade(row *sqlite3.PreUpdateData) {
	if child := caps.Fold(row.Table); row.Depth() > 0 && child != c.dropping && !slices.Contains(c.cascades, child) {
		c.cascades = append(c.cascades, child)
	}
}

// refuseCascades ends the transaction of a DROP TABLE that has run a key's action, since the statement can't be undone alone.
func (c *conn) refuseCascades(parent string) error {
	if len(c.cascades) == 0 {
		return nil
	}
	c.ended = true
	return failure.New(failure.Rejected, "dropping %[1]s with foreign keys on would delete or change rows of %[2]s: "+
		"run PRAGMA foreign_keys = OFF inside the transaction, or if that is meant, DELETE FROM %[1]s before dropping it", parent, slices.Min(c.cascades))
}
