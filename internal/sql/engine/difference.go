package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

// The stated limits on the rows of a [Difference].
const maxDifferingRows, maxDifferingBytes = 100_000, 32 << 20

// Difference is what lies between two states of a strand.
type Difference struct {
	Objects []ObjectChange
	// Rows has all those of a table whose definition is new, as if it had been empty, and none of one that was dropped.
	Rows []RowChange
	// Truncated says that the rows are left out, since they pass the limits or can't be told apart.
	Truncated bool
	// Migrates says that the user_version differs.
	Migrates bool
}

func userVersion(header []byte) uint32 { return binary.BigEndian.Uint32(header[60:]) }

// ObjectChange is a change of a table's, index's, view's or trigger's definition. Old or New is empty where there was none.
type ObjectChange struct{ Type, Name, Old, New string }

var errTooDifferent = failure.New(failure.TooLarge, "too many rows differ")

// DifferenceOf compares two states. The footprint of what lies between them spares it most of the rows that are the same.
func DifferenceOf(ctx context.Context, before, after pages.Source, footprint programs.Footprint) (Difference, error) {
	var first [2]pages.Page
	if err := cmp.Or(before.Read(0, &first[0]), after.Read(0, &first[1])); err != nil {
		return Difference{}, err
	}
	d := differ{footprint: footprint}
	d.Migrates = userVersion(first[0][:]) != userVersion(first[1][:])
	for i, src := range []pages.Source{before, after} {
		c, err := openConn(src, "")
		if err != nil {
			return Difference{}, err
		}
		defer c.close()
		d.states[i] = c
	}
	err := d.states[0].guard(ctx, func() error { return d.states[1].guard(ctx, d.compare) })
	if d.Truncated = errors.Is(err, failure.TooLarge); d.Truncated {
		d.Rows, err = nil, nil
	}
	return d.Difference, err
}

type differ struct {
	Difference
	states    [2]*conn // before and after
	bytes     int
	footprint programs.Footprint
}

func (d *differ) compare() error {
	const query, kind, name, definition, root = `SELECT type, name, sql, rootpage FROM main.sqlite_schema WHERE sql NOT NULL ORDER BY rowid`, 0, 1, 2, 3
	before, unread := d.states[0].query(query)
	after, err := d.states[1].query(query)
	if err = cmp.Or(unread, err); err != nil {
		return err
	}
	in := func(objects [][]any, o []any) []any {
		if i := slices.IndexFunc(objects, func(other []any) bool { return other[kind] == o[kind] && other[name] == o[name] }); i >= 0 {
			return objects[i]
		}
		return make([]any, len(o))
	}
	for _, o := range before {
		if in(after, o)[name] == nil && isRecorded(text(o[name])) {
			d.Objects = append(d.Objects, ObjectChange{Type: text(o[kind]), Name: text(o[name]), Old: text(o[definition])})
		}
	}
	for _, o := range slices.DeleteFunc(after, func(o []any) bool { return !isRecorded(text(o[name])) }) {
		old := in(before, o)
		if old[definition] != o[definition] {
			d.Objects = append(d.Objects, ObjectChange{text(o[kind]), text(o[name]), text(old[definition]), text(o[definition])})
		}
		if err == nil && o[kind] == "table" && integer(o[root]) > 0 {
			err = d.compareTable(text(o[name]), old[definition] != o[definition], uint32(integer(old[root])), uint32(integer(o[root])))
		}
	}
	return err
}

func (d *differ) compareTable(name string, isNew bool, oldRoot, root uint32) error {
	before, after := d.states[0], d.states[1]
	t, err := after.storedTable(name)
	if err != nil {
		return err
	}
	suspect := programs.WholeTable(caps.Fold(name), programs.MaybeWritten)
	if !isNew && oldRoot == root {
		if suspect.Rows, err = d.suspectRows(t, suspect, root); len(suspect.Rows) == 0 || err != nil {
			return err
		}
	}
	if t == nil {
		return errTooDifferent
	}
	if isNew {
		return after.eachRow(t, suspect.Rows, func(row []any) error { return d.add(RowChange{Table: t, New: row}) })
	}
	err = before.eachRow(t, suspect.Rows, func(old []any) error {
		row, err := after.find(t, old)
		return cmp.Or(err, d.add(RowChange{t, old, row}))
	})
	if err != nil {
		return err
	}
	return after.eachRow(t, suspect.Rows, func(row []any) error {
		if old, err := before.find(t, row); old != nil || err != nil {
			return err
		}
		return d.add(RowChange{Table: t, New: row})
	})
}

// suspectRows returns those of a whole table's rows that may differ.
func (d *differ) suspectRows(t *StoredTable, whole programs.Patch, root uint32) ([]programs.RowRange, error) {
	before, after := d.states[0].file.base, d.states[1].file.base
	var suspect programs.Patch
	for _, p := range d.footprint {
		if p.Meets(whole) {
			suspect.Rows = append(suspect.Rows, p.Rows...)
		}
	}
	if t == nil || !t.HasRowID || isSystem(t.Name) || slices.Contains(suspect.Rows, whole.Rows[0]) {
		if same, err := sameTree(before, after, root); same || err != nil {
			return nil, err
		}
		return whole.Rows, nil
	}
	inserted, err := idsInChangedLeaves(before, after, root)
	suspect.Rows = append(suspect.Rows, inserted...)
	suspect.Sort()
	return suspect.Rows, err
}

func (d *differ) add(change RowChange) error {
	if change.isEmpty() {
		return nil
	}
	d.Rows, d.bytes = append(d.Rows, change), d.bytes+len(change.appendValues(nil))
	if len(d.Rows) > maxDifferingRows || d.bytes > maxDifferingBytes {
		return errTooDifferent
	}
	return nil
}

// eachRow visits the rows with some ids. A table that has none is given the one range of all.
func (c *conn) eachRow(t *StoredTable, ids []programs.RowRange, visit func([]any) error) error {
	query := t.query
	if t.HasRowID {
		query += " WHERE " + t.Columns[0] + " BETWEEN ? AND ?"
	}
	c.trusted = true
	stmt, _, err := c.db.Prepare(query)
	if c.trusted = false; err != nil {
		return fmt.Errorf("read %s: %w", t.Name, err)
	}
	for ; len(ids) > 0 && err == nil; ids = ids[1:] {
		if t.HasRowID {
			err = cmp.Or(stmt.Reset(), stmt.BindInt64(1, ids[0].Low), stmt.BindInt64(2, ids[0].High))
		}
		for err == nil && stmt.Step() {
			row := make([]any, len(t.Columns))
			if err = ReadColumns(stmt, row); err == nil {
				err = visit(row)
			}
		}
		err = cmp.Or(err, stmt.Err())
	}
	return err // closing the connection ends the statement
}

// ReadColumns fills a row from a statement, and keeps an empty blob apart from NULL.
func ReadColumns(stmt *sqlite3.Stmt, row []any) error {
	err := stmt.Columns(row...)
	for i, value := range row {
		if blob, ok := value.([]byte); ok && blob == nil {
			row[i] = []byte{} // or the empty blob would pass for NULL
		}
	}
	return err
}

// sameTree reports whether a b-tree has the same pages in two states.
func sameTree(a, b pages.Source, root uint32) (bool, error) {
	type visit struct {
		number     uint32
		isOverflow bool
	}
	var own, other pages.Page
	for left, visited := []visit{{number: root}}, uint32(0); len(left) > 0; visited++ {
		next := left[len(left)-1]
		if left = left[:len(left)-1]; next.number == 0 {
			continue
		} else if next.number > min(a.Count(), b.Count()) || visited > 2*a.Count() {
			return false, nil
		}
		if err := cmp.Or(a.Read(next.number-1, &own), b.Read(next.number-1, &other)); err != nil || own != other {
			return false, err
		}
		if next.isOverflow {
			left = append(left, visit{binary.BigEndian.Uint32(own[:]), true})
			continue
		}
		children, cells := linksOf(&own)
		for _, child := range children {
			left = append(left, visit{number: child})
		}
		for _, c := range cells {
			left = append(left, visit{c.overflow, true})
		}
	}
	return true, nil
}
