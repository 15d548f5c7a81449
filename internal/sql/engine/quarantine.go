package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Another version of SQLite may have written a strand's pages, and this one would misread three kinds of object in them.
// Each object of those kinds is in quarantine until it is proved sound or mended, and no statement that depends on it runs.
//
// The list is a view in the strand's schema. Pages without that view have never been checked, so a reader works the list out
// from their definitions. Either way it follows from the schema alone: every device agrees on it, a connection may keep it
// with its schema, and a statement is screened only as it is compiled. A later change of SQLite need only drop the view.

const quarantineView = "strand_quarantine"

// suspicion is what may be wrong with an object.
type suspicion string

const (
	oldDefault suspicion = "default" // see olddefaults.go
	staleIndex suspicion = "index"   // see staleindexes.go
	oldWords   suspicion = "search"  // see oldwords.go
)

// suspect is an object in quarantine.
type suspect struct {
	// root is the root page of the table, of the index, or of the FTS5 table's leaves. A rename doesn't change it.
	root int64
	kind suspicion
	// reason says why the leader could neither prove nor mend it. It is empty until the leader has tried.
	reason string
}

func (s suspect) unchecked() bool { return s.reason == "" }

// Quarantine describes the objects of a strand that can't be used.
type Quarantine struct {
	// Unchecked says that the leader has work to do: see [Writer.CheckQuarantine]. Waiting says that some object waits for that.
	Unchecked, Waiting bool
	// Refusals explain those that wait for an admin.
	Refusals []string
}

// QuarantineIn reads the quarantine through a System of this package.
func QuarantineIn(s programs.System) (q Quarantine, _ error) {
	c := s.(system).c
	err := c.guard(context.Background(), func() error {
		list, err := c.suspects()
		if err != nil {
			return err
		}
		q.Waiting = slices.ContainsFunc(list, suspect.unchecked)
		q.Unchecked = q.Waiting || !c.quarantine.stored
		for _, s := range list {
			if !s.unchecked() {
				q.Refusals = append(q.Refusals, c.refusalOf(s).Error())
			}
		}
		return nil
	})
	return q, err
}

// Quarantine reads that of a snapshot.
func (p *Pool) Quarantine(base Base) (q Quarantine, _ error) {
	err := p.System(base, func(s programs.System) (err error) { q, err = QuarantineIn(s); return err })
	return q, err
}

// StartQuarantine gives a new strand its list. An import has proved all but its FTS5 tables, and has left a list if it can vouch for those too.
func StartQuarantine(s programs.System) error {
	list, stored, err := readSuspects(s.Query)
	if stored || err != nil {
		return err
	}
	return s.Exec(quarantineOf(slices.DeleteFunc(list, func(s suspect) bool { return s.kind != oldWords })))
}

// TablesInQuarantine names the tables of a database that have a suspect.
func TablesInQuarantine(ctx context.Context, src pages.Source) (tables []string, _ error) {
	c, err := openConn(src, "")
	if err != nil {
		return nil, err
	}
	defer c.close()
	err = c.guard(ctx, func() error {
		list, err := c.suspects()
		for _, s := range list {
			_, table, unread := c.namesOf(s)
			tables, err = append(tables, table), cmp.Or(err, unread)
		}
		return err
	})
	return tables, err
}

// quarantineCache is a connection's copy of the list, which is dropped with its schema.
type quarantineCache struct {
	loaded, stored bool
	list           []suspect
}

func (c *conn) suspects() ([]suspect, error) {
	if c.quarantine.loaded {
		return c.quarantine.list, nil
	}
	list, stored, err := readSuspects(c.query)
	if err != nil {
		return nil, err
	}
	// SQLite may plan a statement again for its arguments, and take an index that the screened plan did not.
	if _, err := c.db.Config(sqlite3.DBCONFIG_ENABLE_QPSG, len(list) > 0); err != nil {
		return nil, c.world.explain(err)
	}
	c.quarantine = quarantineCache{loaded: true, stored: stored, list: list}
	return list, nil
}

func readSuspects(query queryFunc) (list []suspect, stored bool, _ error) {
	columns, err := query(pragmaOn("table_info", quarantineView))
	if err != nil {
		return nil, false, err
	}
	if len(columns) == 0 {
		list, err = findSuspects(query)
		return list, false, err
	}
	rows, err := query("SELECT * FROM main." + quarantineView)
	for _, row := range rows {
		list = append(list, suspect{integer(row[0]), suspicion(text(row[1])), text(row[2])})
	}
	return list, true, err
}

// findSuspects goes by definitions alone.
func findSuspects(query queryFunc) (list []suspect, _ error) {
	tables, err := query(`SELECT name, sql, rootpage FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0 ORDER BY rootpage`)
	if err != nil {
		return nil, err
	}
	for _, t := range tables {
		name := text(t[0])
		if isSystem(name) {
			continue
		}
		columns, err := columnsOf(query, name)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(columns, column.hasAmbiguousDefault) {
			list = append(list, suspect{root: integer(t[2]), kind: oldDefault})
		}
		indexes, err := suspectIndexes(query, name, text(t[1]), columns)
		if err != nil {
			return nil, err
		}
		list = append(list, indexes...)
	}
	searches, err := suspectSearches(query, everyTable)
	return append(list, searches...), err
}

// quarantineOf returns a script that stores a list.
func quarantineOf(list []suspect) string {
	body := "SELECT 0, '', '' WHERE 0"
	if len(list) > 0 {
		var rows []string
		for _, s := range list {
			rows = append(rows, fmt.Sprintf("(%d, %s, %s)", s.root, sqlite3.Quote(string(s.kind)), sqlite3.Quote(s.reason)))
		}
		body = "VALUES " + strings.Join(rows, ", ")
	}
	return "DROP VIEW IF EXISTS main." + quarantineView + "; CREATE VIEW " + quarantineView + "(rootpage, kind, reason) AS " + body
}

// replaceSuspects takes some objects off the stored list, and adds others.
func (c *conn) replaceSuspects(cleared func(suspect) bool, added ...suspect) error {
	list, err := c.suspects()
	if err != nil {
		return err
	}
	c.quarantine = quarantineCache{}
	return c.exec(quarantineOf(append(slices.DeleteFunc(slices.Clone(list), cleared), added...)))
}

// namesOf returns the name of a suspect, and that of its table.
func (c *conn) namesOf(s suspect) (name, table string, _ error) {
	found, err := c.query(`SELECT name, tbl_name FROM main.sqlite_schema WHERE rootpage = ?`, s.root)
	if len(found) == 0 {
		return "", "", err
	}
	if s.kind == oldWords {
		name = strings.TrimSuffix(text(found[0][0]), leavesSuffix)
		return name, name, nil
	}
	return text(found[0][0]), text(found[0][1]), nil
}

const notYetChecked = "may have been written by another version of SQLite"

// IsUnchecked reports whether a statement failed only because its snapshot is from before the leader's check of an object.
func IsUnchecked(err error) bool {
	return errors.Is(err, failure.CatchingUp) && strings.Contains(err.Error(), notYetChecked)
}

// refusalOf returns the error of a statement that depends on s, with the remedy.
func (c *conn) refusalOf(s suspect) error {
	name, table, err := c.namesOf(s)
	switch {
	case err != nil:
		return err
	case s.unchecked():
		return failure.New(failure.CatchingUp, "%s %s. It can be used once the strand's leader has checked it, and this device has caught up with that", name, notYetChecked)
	case s.kind == oldDefault:
		return failure.New(failure.Rejected, "some rows of %s are older than a column whose default each version of SQLite reads differently (%s). "+
			"An admin must give their value as a plain literal: ALTER TABLE %[1]s ALTER COLUMN c TO c TYPE DEFAULT 'value'", table, s.reason)
	case s.kind == oldWords:
		return failure.New(failure.Rejected, "the search index %s may hold words of documents that an earlier SQLite deleted (%s). "+
			"An admin must run INSERT INTO %[1]s(%[1]s) VALUES('rebuild'), or else VALUES('delete-all') and then fill it again", table, s.reason)
	case name == table || isInternal(name): // a constraint's index can't be dropped
		return failure.New(failure.Rejected, "a key of %s is ordered as an earlier SQLite had it, and could not be rebuilt (%s). "+
			"An admin must take its rows out by CREATE TABLE copy AS SELECT * FROM %[1]s NOT INDEXED, mend them, and make the table anew", table, s.reason)
	}
	return failure.New(failure.Rejected, "the index %s of %s holds an earlier SQLite's results, and could not be rebuilt (%s). "+
		"An admin must drop it, mend the rows, and create it again", name, table, s.reason)
}

// integer returns a value that is known to be an integer or NULL.
func integer(value any) int64 {
	n, _ := value.(int64)
	return n
}
