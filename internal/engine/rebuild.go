package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/sqltext"
)

// Migration tools change a table by copying it and dropping the original. They count on foreign keys being off, as SQLite's
// are at first, or switch them off and ignore a refusal. With them on, the DROP TABLE would silently empty the table's children.
// So a DROP TABLE may change no row of another table.

// drop follows a DROP TABLE while it runs.
type drop struct {
	*prepared
	changed []string // the other tables whose rows it has changed
}

// dropOf returns nil for any other statement.
func dropOf(p *prepared) *drop {
	if p.Action != "drop" || p.ObjectType != "table" {
		return nil
	}
	return &drop{prepared: p}
}

// rowParts are the parts of a virtual table that change with its rows. FTS5 may write its others for an earlier statement.
var rowParts = []string{"_content", sizesSuffix, "_rowid"}

// note is shown each row that changes. Only a key's action, or a trigger that one fires, runs deeper than the statement.
// But a virtual table that such a trigger writes to changes its parts by statements of its own.
func (d *drop) note(row *sqlite3.PreUpdateData) {
	table, reached := caps.Fold(row.Table), row.Depth() > 0
	for _, part := range rowParts {
		if owner, isPart := strings.CutSuffix(table, part); isPart && !reached && table != d.Object && slices.Contains(d.writes, owner) {
			table, reached = owner, true
		}
	}
	if reached && table != d.Object {
		d.changed = addName(d.changed, table)
	}
}

// refuseCascades ends the transaction of a DROP TABLE that has changed another table, since a tool may ignore the error and go on.
func (c *conn) refuseCascades(d *drop) error {
	if d == nil || len(d.changed) == 0 {
		return nil
	}
	c.ended = true
	return d.refusal("inside the transaction")
}

func (d *drop) refusal(where string) error {
	return failure.New(failure.Rejected, "dropping %[1]s with foreign keys on would delete or change rows of %[2]s: "+
		"run PRAGMA foreign_keys = OFF %[3]s, or if that is meant, DELETE FROM %[1]s before dropping it", d.Object, slices.Min(d.changed), where)
}

// runDrop holds a script that is imported to the same rule. As in SQLite, it can't switch keys off inside a transaction.
func (f *plainFile) runDrop(sql string) error {
	d := dropOf(&prepared{Shape: sqltext.ShapeOf(sql)})
	if d == nil {
		return f.exec(sql)
	}
	f.db.PreUpdateHook(func(row sqlite3.PreUpdateData) { d.note(&row) })
	err := f.exec(sql)
	f.db.PreUpdateHook(nil)
	if len(d.changed) > 0 {
		return d.refusal("before any BEGIN")
	}
	return err
}
