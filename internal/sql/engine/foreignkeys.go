package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
)

// A transaction in which SQLite didn't enforce foreign keys may add no orphan. It isn't blamed for those that it found:
// an import keeps what its file held, and so does a restore.

// hidesBrokenKeys reports whether a definition may leave SQLite's count of violations too low. Adding a generated column
// counts none for the rows that are there. And temporary tables share the count of deferred ones with the strand's, so a
// member who may define those could mend a violation that was never counted, to cancel one that was.
func (p *prepared) hidesBrokenKeys() bool {
	if p.Temporary {
		return hasWord(p.sql, "deferred")
	}
	return p.AddsColumn && hasWord(p.sql, "as") && hasWord(p.sql, "references")
}

// foreignKey is one constraint of a table. If parent is empty, it stands for those of the table that can't be checked.
type foreignKey struct {
	child, parent string
	id            int64
	columns       string // the child's
}

// place is a key apart from its number, which a migration may change.
type place struct{ child, parent, columns string }

func (k foreignKey) place() place { return place{k.child, k.parent, k.columns} }

// keysOf lists a table's foreign keys.
func (c *conn) keysOf(table string) (keys []foreignKey, _ error) {
	const keyID, sequence, parent, from = 0, 1, 2, 3
	parts, err := c.query(pragmaOn("foreign_key_list", table))
	for _, part := range parts {
		if id, _ := part[keyID].(int64); part[sequence] == int64(0) {
			keys = append(keys, foreignKey{child: caps.Fold(table), parent: caps.Fold(text(part[parent])), id: id})
		}
		keys[len(keys)-1].columns += sqlite3.QuoteIdentifier(caps.Fold(text(part[from]))) + ","
	}
	return keys, err
}

const selectChildren = `SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0 AND sql LIKE '%references%'`

// children lists the tables whose keys may need checking.
func (c *conn) children() ([][]any, error) {
	tables, err := c.query(selectChildren)
	return slices.DeleteFunc(tables, func(row []any) bool { return slices.Contains(c.spared, caps.Fold(text(row[0]))) }), err
}

// brokenKeys lists the foreign keys that a row may break, and gives the reason for refusing each.
func (c *conn) brokenKeys() (keys []foreignKey, reasons []error, err error) {
	tables, err := c.children()
	if err != nil {
		return nil, nil, err
	}
	for _, row := range tables {
		table := text(row[0])
		all, err := c.keysOf(table)
		if err != nil {
			return nil, nil, err
		}
		add := func(key foreignKey, parent string) {
			keys = append(keys, key)
			reasons = append(reasons, errForeignKey(fmt.Sprintf("a row of %s refers to a missing row of %s", table, parent)))
		}
		c.trusted = true
		stmt, _, err := c.db.Prepare(pragmaOn("foreign_key_check", table))
		c.trusted = false
		if err = c.world.explain(err); strings.HasPrefix(errorText(err), "foreign key mismatch") {
			keys, reasons = append(keys, foreignKey{child: caps.Fold(table)}), append(reasons, err)
			for _, key := range all { // SQLite then checks none of them
				add(key, key.parent)
			}
			continue
		} else if err != nil {
			return nil, nil, err
		}
		for seen := map[int64]bool{}; stmt.Step(); {
			if id := stmt.ColumnInt64(3); !seen[id] {
				seen[id] = true
				add(all[id], stmt.ColumnText(2))
			}
		}
		err = stmt.Err()
		if _ = stmt.Close(); err != nil { // closing only repeats err
			return nil, nil, c.world.explain(err)
		}
	}
	return keys, reasons, nil
}

func errForeignKey(detail string) error {
	f := failure.New(failure.Rejected, "FOREIGN KEY constraint failed: %s", detail)
	f.SQLite = int(sqlite3.CONSTRAINT_FOREIGNKEY)
	return f
}

// primaryCollations lists those of a table's primary key, if that has an index. They may differ from its columns' own,
// and a foreign key that names no columns of its parent goes by them.
func (c *conn) primaryCollations(table string) (collations []string, _ error) {
	const indexName, origin, collation, inKey = 1, 3, 4, 5
	indexes, err := c.query(pragmaOn("index_list", table))
	primary := slices.IndexFunc(indexes, func(index []any) bool { return text(index[origin]) == "pk" })
	if primary < 0 {
		return nil, err
	}
	columns, err := c.query(pragmaOn("index_xinfo", text(indexes[primary][indexName])))
	for _, column := range columns {
		if column[inKey] == int64(1) {
			collations = append(collations, text(column[collation]))
		}
	}
	return collations, err
}

// orphans counts the rows that break a key, by the values that they refer to. Row ids won't do, as a rebuild may change them.
// It stops after limit different values, unless that is negative.
func (c *conn) orphans(key foreignKey, limit int) (map[string]int64, error) {
	const keyID, from, to, columnName, columnInKey = 0, 3, 4, 1, 5
	if key.parent == "" {
		return map[string]int64{"mismatch": 1}, nil
	}
	parts, listing := c.query(pragmaOn("foreign_key_list", key.child))
	parent, describing := c.query(pragmaOn("table_xinfo", key.parent))
	collations, collating := c.primaryCollations(key.parent)
	suspects, screening := c.suspects()
	if err := errors.Join(listing, describing, collating, screening); err != nil {
		return nil, err
	}
	children, parents := sqlite3.QuoteIdentifier(key.child)+" c", sqlite3.QuoteIdentifier(key.parent)+" p"
	if len(suspects) > 0 { // an index may be stale, and IN takes one even so unless its query has a condition
		children, parents = children+" NOT INDEXED", parents+" NOT INDEXED WHERE 1"
	}
	var values, given, sought, offered []string
	for _, part := range parts {
		if part[keyID] != key.id {
			continue
		}
		own, theirs := "c."+sqlite3.QuoteIdentifier(text(part[from])), text(part[to])
		for _, column := range parent {
			if part[to] == nil && column[columnInKey] == int64(len(values)+1) {
				theirs = text(column[columnName])
			}
		}
		if !slices.ContainsFunc(parent, func(column []any) bool { return caps.Fold(text(column[columnName])) == caps.Fold(theirs) }) {
			parent = nil // so that no row has one
		}
		// A function's result has no affinity or collation, so the parent's decide.
		value := "coalesce(" + own + ", NULL)"
		if part[to] == nil && len(values) < len(collations) {
			value += " COLLATE " + sqlite3.QuoteIdentifier(collations[len(values)])
		}
		values, given = append(values, "hex("+own+")"), append(given, own+" NOT NULL")
		sought, offered = append(sought, value), append(offered, "p."+sqlite3.QuoteIdentifier(theirs))
	}
	if parent != nil {
		// The subquery runs once, so the parent needs no index. NOT IN would scan it for each miss, in search of a NULL.
		given = append(given, fmt.Sprintf("CASE WHEN (%s) IN (SELECT %s FROM main.%s) THEN 0 ELSE 1 END",
			strings.Join(sought, ", "), strings.Join(offered, ", "), parents))
	}
	rows, err := c.screenedQuery(fmt.Sprintf("SELECT %s, count(*) FROM main.%s WHERE %s GROUP BY 1 LIMIT %d",
		strings.Join(values, " || ' ' || "), children, strings.Join(given, " AND "), limit))
	counts := map[string]int64{}
	for _, row := range rows {
		counts[text(row[0])], _ = row[1].(int64)
	}
	return counts, err
}

// oldOrphan is a value that rows referred to in vain before the transaction.
type oldOrphan struct {
	place
	rows int64
}

// oldOrphans are those of the state on which a transaction began.
type oldOrphans struct {
	byValue map[string][]oldOrphan
	tables  map[string]bool
	keys    map[place]bool
}

// findOldOrphans reads the state beneath the transaction, on a connection of its own, within the transaction's time.
func (c *conn) findOldOrphans() (old oldOrphans, err error) {
	before, err := openConn(c.file.base, c.file.spareDir)
	if err != nil {
		return old, err
	}
	defer before.close()
	before.budget.ProvesSuspects = c.budget.ProvesSuspects
	old = oldOrphans{map[string][]oldOrphan{}, map[string]bool{}, map[place]bool{}}
	err = before.guard(c.watchdog, func() error {
		tables, listing := before.query(`SELECT name FROM main.sqlite_schema WHERE type = 'table'`)
		for _, table := range tables {
			old.tables[caps.Fold(text(table[0]))] = true
			keys, err := before.keysOf(text(table[0]))
			if err != nil {
				return err
			}
			for _, key := range keys {
				old.keys[key.place()] = true
			}
		}
		keys, _, checking := before.brokenKeys()
		for _, key := range keys {
			old.tables[key.parent] = true // which may have been dropped
			counts, err := before.orphans(key, -1)
			if errors.Is(err, failure.Rejected) { // rows in quarantine can't be shown to have been orphans
				continue
			}
			if err != nil {
				return err
			}
			for value, rows := range counts {
				old.byValue[value] = append(old.byValue[value], oldOrphan{key.place(), rows})
			}
		}
		return errors.Join(listing, checking)
	})
	return old, err
}

// cover sets rows against the old orphans of their value, and reports whether there were enough.
// A table whose name is new may be any of the old ones, renamed. So may a new key's columns be those of a key that siblings,
// the keys that its table has now, no longer include.
func (o oldOrphans) cover(key foreignKey, siblings []foreignKey, value string, rows int64) bool {
	for i, old := range o.byValue[value] {
		sameTables := (old.child == key.child || !o.tables[key.child]) && (old.parent == key.parent || !o.tables[key.parent])
		renamed := !o.keys[place{old.child, old.parent, key.columns}] &&
			!slices.ContainsFunc(siblings, func(k foreignKey) bool { return k.columns == old.columns })
		if sameTables && (old.columns == key.columns || renamed) {
			taken := min(rows, old.rows)
			o.byValue[value][i].rows, rows = old.rows-taken, rows-taken
		}
	}
	return rows == 0
}

// verifyForeignKeys checks every row, after a transaction in which SQLite didn't.
func (c *conn) verifyForeignKeys() error {
	sparing := c.spareTables()
	children, err := c.children()
	if err = cmp.Or(sparing, err); err != nil {
		return err
	}
	for _, child := range children {
		if err := c.screenOwn(pragmaOn("foreign_key_check", text(child[0]))); err != nil {
			return err
		}
	}
	keys, reasons, err := c.brokenKeys()
	if keys == nil {
		return err
	}
	old, err := c.findOldOrphans()
	if err != nil {
		return err
	}
	for i, key := range keys {
		if len(old.byValue) == 0 {
			return reasons[i]
		}
		counts, counting := c.orphans(key, len(old.byValue)+1)
		siblings, listing := c.keysOf(key.child)
		if err := cmp.Or(counting, listing); err != nil {
			return err
		}
		for value, rows := range counts {
			if !old.cover(key, siblings, value, rows) {
				return reasons[i]
			}
		}
	}
	return nil
}
