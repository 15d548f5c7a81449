package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

// pane describes one table or view as a confined member is granted it. It is never changed.
type pane struct {
	name    string
	columns []paneColumn
	// table is nil for a view.
	table *table
	// whole says that the member may read every row, and keys are the columns by which it may look some up.
	whole bool
	keys  []int
	// identity names the columns, or the row id, that tell a table's rows apart. It is nil unless the pane [pane.hidesNothing].
	identity []int
	// rowID is a name of the row id that no column has taken.
	rowID string
	// ownTable, unless empty, is the table of which the view shows only its reader's own rows.
	ownTable string
	// kept has the rows, if they are not the host's.
	kept *programs.Result
}

type paneColumn struct {
	name, declared, collation string
	// computed marks a view's column that has no affinity, and so takes that of whatever it is compared with.
	computed bool
}

// rowIDColumn is how SQLite numbers the row id among a virtual table's columns.
const rowIDColumn = -1

// hidesNothing reports whether the pane is a stored table of which the member may read all, so that SQL may be passed on to it.
func (p *pane) hidesNothing() bool { return p.identity != nil }

func (p *pane) hasRowID() bool { return p.hidesNothing() && p.identity[0] == rowIDColumn }

func (p *pane) target() string { return "main." + sqlite3.QuoteIdentifier(p.name) }

func (p *pane) quoted(column int) string {
	if column == rowIDColumn {
		return p.rowID
	}
	return sqlite3.QuoteIdentifier(p.columns[column].name)
}

func (p *pane) place(folded string) int {
	return slices.IndexFunc(p.columns, func(c paneColumn) bool { return caps.Fold(c.name) == folded })
}

// declaration defines the pane in a window. Unless it has the real row id, a hidden column numbers the rows of each statement.
func (p *pane) declaration() string {
	list := listOf(p.columns, func(c paneColumn) string {
		declared := ""
		if c.declared != "" {
			declared = sqlite3.QuoteIdentifier(c.declared)
		}
		return sqlite3.QuoteIdentifier(c.name) + " " + declared + " COLLATE " + c.collation
	})
	if p.hasRowID() {
		return "CREATE TABLE x(" + list + ")"
	}
	return "CREATE TABLE x(" + list + ", strand_row HIDDEN PRIMARY KEY) WITHOUT ROWID"
}

func listOf[T any](items []T, text func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return strings.Join(texts, ", ")
}

// panes are all that one set of capabilities is granted of one schema.
type panes struct {
	list []*pane
	// frame is the same for two only if a statement that was compiled for either suits the other.
	frame string
}

func (p *panes) add(one *pane) {
	p.list = append(p.list, one)
	p.frame += fmt.Sprintf("%q %#v %t %t %v %v\n", one.name, one.columns, one.table == nil, one.whole, one.keys, one.identity)
}

func (p *panes) find(name string) *pane {
	if i := slices.IndexFunc(p.list, func(p *pane) bool { return p.name == name }); i >= 0 {
		return p.list[i]
	}
	return nil
}

// maxPaneSets bounds the sets of capabilities whose panes a connection remembers. A strand has as many roles.
const maxPaneSets = 32

// panesOf passes over a grant whose table is missing, or whose view doesn't compile.
func (c *conn) panesOf(held caps.Set) (*panes, error) {
	if known := cmp.Or(c.kept, c.panes[held]); known != nil {
		return known, nil
	}
	all := new(panes)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(held.Tables()))) {
		p, err := c.describePane(name, held)
		if c.file.err != nil || c.watchdog.stop.Load() { // so it says nothing of the schema
			return nil, errAbandoned()
		} else if err == nil && p.columns != nil {
			all.add(p)
		}
	}
	if c.panes == nil || len(c.panes) >= maxPaneSets {
		c.panes = map[caps.Set]*panes{}
	}
	c.panes[held] = all
	return all, nil
}

func (c *conn) describePane(name string, held caps.Set) (*pane, error) {
	const columnName, columnType, columnInKey, columnHidden = 1, 2, 5, 6
	p := &pane{name: name, whole: held.Allows(caps.Select, name)}
	stored, err := c.query(`SELECT type != 'view', strict FROM pragma_table_list(?) WHERE schema = 'main'`, name)
	if err != nil || len(stored) == 0 {
		return p, err
	}
	columns, err := c.query(pragmaIn("main", "table_xinfo", name))
	if err != nil {
		return nil, err
	}
	var primary []int
	for _, column := range columns {
		if column[columnHidden] == int64(1) { // of a virtual table
			continue
		}
		if column[columnInKey] != int64(0) {
			primary = append(primary, len(p.columns))
		}
		// A view's column has a type that gives its affinity, or else it has none.
		declared := text(column[columnType])
		computed := declared == "" && stored[0][0] != int64(1)
		if strings.EqualFold(declared, "ANY") && stored[0][1] == int64(1) { // which then converts nothing
			declared = ""
		}
		p.columns = append(p.columns, paneColumn{name: text(column[columnName]), declared: declared, computed: computed})
	}
	for _, key := range held.KeysOf(name) {
		if i := p.place(key); i >= 0 {
			p.keys = append(p.keys, i)
		}
	}
	if stored[0][0] == int64(1) {
		if p.table, err = c.describeTable(name); err != nil {
			return nil, err
		}
		p.identify(primary)
	} else if p.ownTable, err = c.ownTableOf(name); err != nil {
		return nil, err
	}
	return p, c.findCollations(p)
}

func (p *pane) identify(primary []int) {
	free := slices.IndexFunc(hiddenRowIDs, p.table.isHiddenRowID)
	switch {
	case !p.whole || p.table.virtual:
	case !p.table.hasRowID:
		p.identity = primary
	case free >= 0:
		p.identity, p.rowID = []int{rowIDColumn}, hiddenRowIDs[free]
	}
}

// findCollations tries each column, since SQLite doesn't name those of a view's. A compound has its first part's.
func (c *conn) findCollations(p *pane) error {
	tests := listOf(p.columns, func(column paneColumn) string {
		name := sqlite3.QuoteIdentifier(column.name)
		return "CASE " + name + " WHEN 'A' THEN 'NOCASE' WHEN 'a ' THEN 'RTRIM' ELSE 'BINARY' END"
	})
	row := listOf(p.columns, func(paneColumn) string { return "'a'" })
	found, err := c.query("SELECT " + tests + " FROM (SELECT * FROM " + p.target() + " WHERE 0 UNION ALL SELECT " + row + ")")
	for i := 0; err == nil && i < len(p.columns); i++ {
		p.columns[i].collation = text(found[0][i])
	}
	return err
}
