package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// MaxRecordedBytes bounds the rows that are kept of one commit. They are gathered while other writes wait.
const MaxRecordedBytes = 256 << 10

// Step is what a Writer has done between two calls of [Writer.BeginStep].
type Step struct {
	// Rows is for [DecodeChanges]. It is empty if Unrecorded, which says that they were many or that the schema changed.
	Rows       []byte
	Unrecorded bool
	// Footprint encodes its [programs.Footprint].
	Footprint []byte
	// count and earlier are the size before it, and the pages as they were of those that it changed. A nil page is the batch's base's.
	count   uint32
	earlier map[uint32]*pages.Page
}

// BeginStep starts or divides a record of the batch. Its first call must come before the batch changes anything.
func (w *Writer) BeginStep() {
	w.steps = append(w.steps, Step{count: w.batch.Changes.Count, Footprint: []byte{}})
}

// Footprint returns [Step.Footprint] of the present step. It is never nil.
func (w *Writer) Footprint() []byte { return w.steps[len(w.steps)-1].Footprint }

// TakeSteps ends the record. It goes with [Writer.Cut].
func (w *Writer) TakeSteps() (steps []Step) {
	steps, w.steps = w.steps, nil
	return steps
}

// keepEarlierPages precedes the batch's taking the pages of a transaction. The first step needs none: it goes back to the base.
func (w *Writer) keepEarlierPages() {
	if len(w.steps) > 1 {
		for n := range w.conn.file.written {
			w.keepEarlierPage(n)
		}
	}
}

func (w *Writer) keepEarlierPage(n uint32) {
	if len(w.steps) < 2 {
		return
	}
	step := &w.steps[len(w.steps)-1]
	if step.earlier == nil {
		step.earlier = map[uint32]*pages.Page{}
	}
	if _, kept := step.earlier[n]; kept {
		return
	}
	if step.earlier[n] = nil; w.batch.Changes.Pages[n] != nil {
		step.earlier[n] = new(*w.batch.Changes.Pages[n])
	}
}

// Undo returns, for each step of a batch, a delta that takes it back. Together they lead exactly from the changes to the base.
func Undo(base pages.Source, changes pages.Changes, steps []Step) (deltas [][]byte, err error) {
	state := pages.Overlay{Base: pages.Overlay{Base: base, Changes: changes}, Changes: pages.Changes{Count: changes.Count, Pages: map[uint32]*pages.Page{}}}
	deltas = make([][]byte, len(steps))
	for i, step := range slices.Backward(steps) {
		back, changed := pages.Changes{Count: step.count, Pages: map[uint32]*pages.Page{}}, step.earlier
		for n, page := range step.earlier {
			if page != nil {
				back.Pages[n] = page
			}
		}
		if back.Pack(); i == 0 {
			changed = changes.Pages
		}
		for n := range changed {
			if n < step.count && back.Pages[n] == nil {
				if back.Pages[n] = pages.Borrow(base, n); back.Pages[n] == nil {
					back.Pages[n] = new(pages.Page)
					if err := base.Read(n, back.Pages[n]); err != nil {
						return nil, err
					}
				}
			}
		}
		if deltas[i], _, err = new(pages.Encoder).Encode(state, 0, back); err != nil {
			return nil, err
		}
		state.Changes.Count = back.Count
		maps.Copy(state.Changes.Pages, back.Pages)
	}
	return deltas, nil
}

// UndoAll returns the one delta that takes changes back.
func UndoAll(base pages.Source, changes pages.Changes) ([]byte, error) {
	deltas, err := Undo(base, changes, []Step{{count: base.Count()}})
	if err != nil {
		return nil, err
	}
	return deltas[0], nil
}

// touch is one call of SQLite's hook. The hook can't be told what a table is like, so it takes every value that may be needed.
type touch struct {
	table        string
	oldID, newID int64
	// old and new are by the columns' places in the definition. Each is nil if there is no such row.
	old, new []any
}

// touches are those of one transaction, including any that it has rolled back.
type touches struct {
	list  []touch
	bytes int
	// These go on once the list is too long.
	overwrites    overwrites
	redefinitions redefinitions
}

// expectTouches precedes each of a member's statements.
func (c *conn) expectTouches(p *prepared) error {
	if !c.recording {
		return nil
	}
	return cmp.Or(c.touches.redefinitions.expect(c, p), c.touches.overwrites.expect(c, p))
}

func (c *conn) noteTouch(row *sqlite3.PreUpdateData) {
	if row.Schema != "main" || !isRecorded(row.Table) {
		return
	}
	t := &c.touches
	if t.overwrites.note(c, row); t.bytes > MaxRecordedBytes {
		return
	}
	noted := touch{table: row.Table, oldID: row.OldRowID, newID: row.NewRowID}
	if row.Op != sqlite3.AUTH_INSERT {
		noted.old = t.values(row.Count(), row.Old)
		for i := range noted.old {
			if c.module.gaveDefault(c.db, i) {
				noted.old[i] = lacking{}
			}
		}
	}
	switch {
	case row.Op == sqlite3.AUTH_DELETE:
	case row.NewRowID == 0: // as in a table WITHOUT ROWID, whose key is among them
		noted.new = t.values(row.Count(), row.New)
	default:
		noted.new = []any{}
	}
	t.list, t.bytes = append(t.list, noted), t.bytes+32
}

func (t *touches) values(count int, column func(int) (sqlite3.Value, error)) []any {
	values := make([]any, count)
	for i := range values {
		var size int
		values[i], size = hookValue(column(i))
		t.bytes += 8 + size
	}
	return values
}

// hookValue copies a value, and gives the length of a text or blob.
func hookValue(v sqlite3.Value, err error) (_ any, size int) {
	switch {
	case err != nil: // a generated column that is not stored
	case v.Type() == sqlite3.INTEGER:
		return v.Int64(), 0
	case v.Type() == sqlite3.FLOAT:
		return v.Float(), 0
	case v.Type() == sqlite3.TEXT:
		return v.Text(), len(v.RawText())
	case v.Type() == sqlite3.BLOB:
		return v.Blob([]byte{}), len(v.RawBlob())
	}
	return nil, 0
}

// rowOf arranges what the hook gave as a table's columns.
func (t *StoredTable) rowOf(id int64, declared []any) []any {
	row := make([]any, len(t.declared))
	for i, place := range t.declared {
		if place < 0 {
			row[i] = id
		} else if place < len(declared) {
			row[i] = declared[place]
		}
	}
	return row
}

// recordFootprint follows a commit, even one that changed no page: it may have written what was there.
func (w *Writer) recordFootprint(schemaChanged bool) {
	step := &w.steps[len(w.steps)-1]
	step.Footprint = append(step.Footprint, w.conn.footprintOf(schemaChanged)...)
}

func (c *conn) footprintOf(schemaChanged bool) []byte {
	var redefined programs.Footprint
	if schemaChanged && c.touches.redefinitions.before != nil { // the node's own changes leave tables' meanings alone
		if c.guard(context.Background(), func() (err error) { redefined, err = c.touches.redefinitions.footprint(c); return err }) != nil {
			redefined = programs.EveryValue()
		}
	}
	return append(redefined, c.touches.overwrites.footprint(c.undid)...).EncodeWithin(MaxRecordedBytes)
}

// recordRows follows a commit.
func (w *Writer) recordRows(schemaChanged bool) {
	c, step := w.conn.conn, &w.steps[len(w.steps)-1]
	// Touches go by name and place. While a table was displaced, those meant other rows and columns.
	whole := !schemaChanged && len(c.touches.redefinitions.displaced) == 0 && c.touches.bytes <= MaxRecordedBytes
	if whole && len(c.touches.list) > 0 {
		_ = c.guard(context.Background(), func() (err error) { // what can't be recorded is found from the pages
			var changes []RowChange
			whole = false
			changes, whole, err = c.changedRows()
			step.Rows = appendChanges(step.Rows, changes)
			return err
		})
	}
	if step.Unrecorded = step.Unrecorded || !whole || c.dead; step.Unrecorded {
		step.Rows = nil
	}
}

// changedRows compares each row as the transaction first found it with what is there now. So rows that were rolled back need no care.
func (c *conn) changedRows() (changes []RowChange, whole bool, _ error) {
	seen, bytes := map[string]bool{}, c.touches.bytes
	for _, touched := range c.touches.list {
		t, err := c.storedTable(touched.table)
		if t == nil {
			return nil, false, err
		}
		for side, declared := range [...][]any{touched.old, touched.new} {
			if declared == nil {
				continue
			}
			change, like := RowChange{Table: t}, t.rowOf([...]int64{touched.oldID, touched.newID}[side], declared)
			identity := t.identity(like)
			if seen[identity] {
				continue
			}
			if seen[identity] = true; side == 0 {
				if err := c.fillLacking(t, like); err != nil {
					return nil, false, err
				}
				change.Old = like
			}
			change.New, err = c.find(t, like)
			if bytes += len(c.systemOut.buf); err != nil || bytes > MaxRecordedBytes {
				return nil, false, err
			}
			if !change.isEmpty() {
				changes = append(changes, change)
			}
		}
	}
	return changes, true, nil
}
