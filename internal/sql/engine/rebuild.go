package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Migration tools change a table by copying it and dropping the original. They count on foreign keys being off, as SQLite's
// are at first, or switch them off and ignore a refusal. With them on, the DROP TABLE would silently empty the table's children.
// So a DROP TABLE may change no row of another table.

// drop follows a DROP TABLE while it runs.
type drop struct {
	*prepared
	changed []string // the other tables whose rows it has changed
}

// flushSearches makes FTS5 write out the changes that it holds in memory. Before a drop, that keeps those of earlier statements
// from being blamed on it. After one, it shows those of the drop's own triggers.
const flushSearches = `SAVEPOINT strand_flush; RELEASE strand_flush`

// dropOf returns nil for any other statement.
func dropOf(p *prepared) *drop {
	if p.Action != "drop" || p.ObjectType != "table" {
		return nil
	}
	return &drop{prepared: p}
}

// note is shown each row that changes. Only a key's action, or a trigger that one fires, runs deeper than the statement.
// Any other row of another table is SQLite's own, or in a part of a virtual table, which runs statements for itself.
func (d *drop) note(row *sqlite3.PreUpdateData) {
	table := caps.Fold(row.Table)
	if table == d.Object || (isInternal(table) && row.Depth() == 0) {
		return
	}
	if suffix := strings.LastIndexByte(table, '_'); suffix >= 0 && row.Depth() == 0 {
		table = table[:suffix]
	}
	if table != d.Object {
		d.changed = addName(d.changed, table)
	}
}

// followDrop precedes a statement, and returns nil unless that is a DROP TABLE.
func (c *conn) followDrop(p *prepared) (*drop, error) {
	d := dropOf(p)
	if d == nil {
		return nil, nil
	}
	return d, c.exec(flushSearches)
}

// refuseCascades ends the transaction of a DROP TABLE that has changed another table, since a tool may ignore the error and go on.
func (c *conn) refuseCascades() error {
	d := c.dropping
	if d == nil {
		return nil
	}
	if err := c.exec(flushSearches); err != nil || len(d.changed) == 0 {
		return err
	}
	c.ended = true
	return d.refusal("inside the transaction")
}

func (d *drop) refusal(where string) error {
	return failure.New(failure.Rejected, "dropping %[1]s with foreign keys on would delete or change rows of %[2]s: "+
		"run PRAGMA foreign_keys = OFF %[3]s, or if that is meant, DELETE FROM %[1]s before dropping it", d.Object, slices.Min(d.changed), where)
}

// runDrop holds a script that is imported to the same rule. As in SQLite, it can't switch keys off inside a transaction.
func (f *PlainFile) runDrop(sql string) error {
	d := dropOf(&prepared{Shape: sqltext.ShapeOf(sql)})
	if d == nil {
		return f.Exec(sql)
	}
	if err := f.Exec(flushSearches); err != nil {
		return err
	}
	f.DB.PreUpdateHook(func(row sqlite3.PreUpdateData) { d.note(&row) })
	err := cmp.Or(f.Exec(sql), f.Exec(flushSearches))
	f.DB.PreUpdateHook(nil)
	if len(d.changed) > 0 {
		return d.refusal("before any BEGIN")
	}
	return err
}
