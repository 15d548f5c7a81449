package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

// Migration tools change a table by copying it and dropping the original. They count on foreign keys being off, as SQLite's
// are at first, or switch them off and ignore a refusal. With them on, the DROP TABLE silently empties the table's children.

// cascade says that dropping parent has deleted or changed rows of child.
type cascade struct{ parent, child string }

// noteCascade follows a row that changes while a table is being dropped. That runs no trigger, so a deeper change is a key's action.
func (c *conn) noteCascade(row *sqlite3.PreUpdateData) {
	if found := (cascade{c.dropping, caps.Fold(row.Table)}); row.Depth() > 0 && found.child != found.parent && !slices.Contains(c.cascades, found) {
		c.cascades = append(c.cascades, found)
	}
}

// excuseCascades forgets those that p may have made good: it wrote to the child, dropped that too, or rolled back.
func (c *conn) excuseCascades(p *prepared) {
	if len(c.cascades) == 0 {
		return
	}
	var verb string
	if p.kind == Savepoint {
		verb, _ = savepointOf(p.sql)
	}
	c.cascades = slices.DeleteFunc(c.cascades, func(found cascade) bool {
		return verb == "rollback" || found.child == p.table || found.child == p.dropsTable()
	})
}

// dropsTable returns the lasting table that the statement drops, or "".
func (d definition) dropsTable() string {
	if d.action != "drop" || d.objectType != "table" || d.temporary {
		return ""
	}
	return d.object
}

// refuseCascadingRebuild fails a transaction in which such a parent is back, with rows.
func (c *conn) refuseCascadingRebuild() error {
	for _, found := range c.cascades {
		rows, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE`, found.parent)
		if len(rows) > 0 {
			rows, err = c.query("SELECT 1 FROM " + shadowTable(found.parent, "") + " LIMIT 1")
		}
		if err != nil {
			return err
		} else if len(rows) > 0 {
			return failure.New(failure.Rejected, "rebuilding %[1]s with foreign keys on would delete or change rows of %[2]s: "+
				"run PRAGMA foreign_keys = OFF inside the transaction, or if that is meant, DELETE FROM %[1]s before dropping it", found.parent, found.child)
		}
	}
	return nil
}
