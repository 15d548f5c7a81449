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
type cascade struct {
	parent, child string
	copied        bool // what was left of child has since been inserted elsewhere
}

// noteCascade follows a row that changes while a table is being dropped. A deeper change is by a key's action, or by a child's trigger.
func (c *conn) noteCascade(row *sqlite3.PreUpdateData) {
	if found := (cascade{parent: c.dropping, child: caps.Fold(row.Table)}); row.Depth() > 0 && found.child != found.parent && !slices.Contains(c.cascades, found) {
		c.cascades = append(c.cascades, found)
	}
}

// keepKeyActions forgets the cascades, after the first n, in tables that no key's action leads to. Triggers made those changes.
func (c *conn) keepKeyActions(n int) error {
	if len(c.cascades) == n {
		return nil
	}
	rows, err := c.query(`WITH RECURSIVE reached(name) AS (SELECT ? UNION
		SELECT s.name FROM reached r, main.sqlite_schema s, main.pragma_foreign_key_list(s.name) k
		WHERE s.type = 'table' AND k."table" = r.name COLLATE NOCASE AND k.on_delete NOT IN ('NO ACTION', 'RESTRICT'))
		SELECT name FROM reached`, c.cascades[n].parent)
	if err != nil {
		c.ended = true // the table is gone, though its statement fails
		return err
	}
	c.cascades = append(c.cascades[:n], slices.DeleteFunc(c.cascades[n:], func(found cascade) bool {
		return !slices.ContainsFunc(rows, func(row []any) bool { return caps.Fold(text(row[0])) == found.child })
	})...)
	return nil
}

// excuseCascades forgets those that p may have made good: it wrote to the child, dropped that without a copy, or rolled back.
func (c *conn) excuseCascades(p *prepared) {
	if len(c.cascades) == 0 {
		return
	}
	var verb string
	if p.kind == Savepoint {
		verb, _ = savepointOf(p.sql)
	}
	c.cascades = slices.DeleteFunc(c.cascades, func(found cascade) bool {
		return verb == "rollback" || found.child == p.table || found.child == p.dropsTable() && !found.copied
	})
	for i, found := range c.cascades {
		c.cascades[i].copied = found.copied || p.insertsFrom(found.child)
	}
}

// insertsFrom reports whether p inserts from the table. It must name it, since the check of a foreign key reads a child too.
func (p *prepared) insertsFrom(table string) bool {
	if p.verb != caps.Insert || !slices.Contains(p.reads, table) {
		return false
	}
	l := lexer{text: p.sql}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if t.name() == table {
			return true
		}
	}
	return false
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
