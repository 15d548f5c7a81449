package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// AnyTable stands in a list of tables for all of them.
const AnyTable = "*"

// table is what an INSERT needs to know of its target.
type table struct {
	name          string
	spelt         string // as in its definition
	virtual       bool
	hasRowID      bool
	rowIDColumn   string // the INTEGER PRIMARY KEY, if there is one
	autoIncrement bool
	replaces      bool // one of its constraints says ON CONFLICT REPLACE
	columns       []string
	stored        *StoredTable // nil until it is needed
}

var hiddenRowIDs = []string{"rowid", "oid", "_rowid_"}

// isHiddenRowID reports whether column is one of the row id's built-in names.
func (t *table) isHiddenRowID(column string) bool {
	return slices.Contains(hiddenRowIDs, column) && !slices.Contains(t.columns, column)
}

func (c *conn) describeTable(name string) (*table, error) {
	if t := c.tables[name]; t != nil {
		return t, nil
	}
	t, err := c.describeIn("main", name)
	if err == nil {
		c.tables[name] = t
	}
	return t, err
}

// describeTarget is describeTable for a table that may be temporary. No name is in both schemas.
func (c *conn) describeTarget(name string) (*table, error) {
	t, err := c.describeTable(name)
	if err == nil && t.columns == nil && c.hasTemporary {
		return c.describeIn("temp", name)
	}
	return t, err
}

func (c *conn) describeIn(schema, name string) (*table, error) {
	t := &table{name: name}
	found, err := c.query(`SELECT rootpage = 0, sql, name FROM `+schema+`.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE`, name)
	if err == nil && len(found) > 0 {
		t.virtual, t.replaces, t.spelt = found[0][0] == int64(1), hasReplaceClause(text(found[0][1])), text(found[0][2])
		err = c.describeKey(schema, t)
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (c *conn) describeKey(schema string, t *table) error {
	const columnName, columnInKey, indexOrigin = 1, 5, 3
	columns, err := c.query(pragmaIn(schema, "table_xinfo", t.name))
	if err != nil {
		return err
	}
	var key string
	for _, column := range columns {
		name := caps.Fold(text(column[columnName]))
		if t.columns = append(t.columns, name); column[columnInKey] == int64(1) {
			key = name
		}
	}
	// index_info describes a table only if it is WITHOUT ROWID.
	clustered, err := c.query(pragmaIn(schema, "index_info", t.name))
	if t.hasRowID = len(clustered) == 0; err != nil || !t.hasRowID || t.virtual || key == "" {
		return err
	}
	// A primary key that needs no index of its own is the row id.
	indexes, err := c.query(pragmaIn(schema, "index_list", t.name))
	if err != nil || slices.ContainsFunc(indexes, func(index []any) bool { return index[indexOrigin] == "pk" }) {
		return err
	}
	t.rowIDColumn = key
	_, _, _, _, t.autoIncrement, err = c.db.TableColumnMetadata(schema, t.name, key)
	return c.world.explain(err)
}

// lastRowID returns the number before the next automatic row id.
func (c *conn) lastRowID(t *table) (int64, error) {
	sql := "SELECT coalesce(max(" + sqlite3.QuoteIdentifier(t.rowIDColumn) + "), 0) FROM main." + sqlite3.QuoteIdentifier(t.name)
	if t.autoIncrement {
		sql = "SELECT max((" + sql + "), coalesce(max(seq), 0)) FROM sqlite_sequence WHERE name = " + sqlite3.Quote(t.name) + " COLLATE NOCASE"
	}
	rows, err := c.query(sql)
	if err != nil {
		return 0, err
	}
	id, _ := rows[0][0].(int64)
	return id, nil
}

// tablesScanned names the stored tables that a query opens. The authorizer alone would miss one that is only
// joined with USING, and a live query would then miss its changes.
//
// A commit names only the tables that its statements wrote. So a query of anything that SQLite keeps on its own account,
// or of a virtual table, which may read any other, gets [AnyTable].
func (c *conn) tablesScanned(p *prepared) ([]string, error) {
	switch {
	case p.Pragma != "":
		return []string{AnyTable}, nil
	case p.scanned != nil || p.Class != sqltext.ClassQuery || p.Kind != sqltext.Other || p.Explain || p.stmt == nil:
		return p.scanned, nil
	}
	names, err := c.tablesOpened(p)
	if err != nil {
		return nil, err
	}
	code, err := c.codeOf(p)
	if err != nil {
		return nil, err
	}
	shadows, err := c.query(`SELECT lower(name) FROM pragma_table_list WHERE type = 'shadow'`)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(names, isInternal) ||
		slices.ContainsFunc(code, func(op []any) bool { return op[opcode] == "VOpen" }) ||
		slices.ContainsFunc(shadows, func(shadow []any) bool { return slices.Contains(names, text(shadow[0])) }) {
		names = append(names, AnyTable)
	}
	p.scanned = names
	return names, nil
}

// noteScanned adds a statement's tables to the transaction's [Inputs]. own, unless empty, is one of which it reads only its member's rows.
func (c *conn) noteScanned(p *prepared, own string) {
	if !c.budget.ListsInputs {
		return
	}
	names, err := c.tablesScanned(p)
	if err != nil {
		names = []string{AnyTable}
	}
	for _, name := range slices.Concat(p.reads, names) {
		if own != "" && name == own {
			c.ownRead = addName(c.ownRead, name)
		} else {
			c.scanned = addName(c.scanned, name)
		}
	}
}

// opcode is the column of [conn.codeOf] that names an instruction.
const opcode = 1

func (c *conn) codeOf(p *prepared) ([][]any, error) {
	return c.query("EXPLAIN "+p.text[sqltext.CutStatement(p.text).Start:], make([]any, p.params)...)
}

// tablesOpened names the tables of the main database that a statement's code reads, through views and triggers too.
func (c *conn) tablesOpened(p *prepared) ([]string, error) {
	const rootPage, database = 3, 4
	code, err := c.codeOf(p)
	if err != nil {
		return nil, err
	}
	names := []string{}
	for _, op := range code {
		if op[opcode] != "OpenRead" && op[opcode] != "ReopenIdx" || op[database] != int64(0) {
			continue
		}
		owners, err := c.query(`SELECT lower(tbl_name) FROM sqlite_schema WHERE rootpage = ?`, op[rootPage])
		if err != nil {
			return nil, err
		}
		for _, owner := range owners {
			names = addName(names, text(owner[0]))
		}
	}
	return names, nil
}
