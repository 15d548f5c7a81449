package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

// maxListedRanges is how many ranges of rows a commit's patch may have before it is coarsened.
const maxListedRanges = 8192

// patches gathers rows into one patch for each table and set of columns.
type patches struct {
	list   programs.Footprint
	places map[string]int
}

func (all *patches) of(table string, columns []string) *programs.Patch {
	if last := len(all.list) - 1; last >= 0 && all.list[last].Table == table && slices.Equal(all.list[last].Columns, columns) {
		return &all.list[last]
	}
	name := strings.Join(append([]string{table}, columns...), "\x00")
	place, known := all.places[name]
	if !known {
		if all.places == nil {
			all.places = map[string]int{}
		}
		place = len(all.list)
		all.places[name], all.list = place, append(all.list, programs.Patch{Table: table, Columns: columns})
	}
	return &all.list[place]
}

// overwrites gathers a transaction's footprint from SQLite's hook.
type overwrites struct {
	patches
	// These describe the running statement, since the hook can't ask: the tables that it writes, the columns that it
	// assigns in each, and those tables that are WITHOUT ROWID.
	named []string
	sets  assignments
	keyed map[string]*StoredTable
}

// expect precedes each of a member's statements.
func (o *overwrites) expect(c *conn, p *prepared) error {
	o.named, o.sets = p.writes, p.sets
	clear(o.keyed)
	for _, name := range p.writes {
		if !isRecorded(name) {
			continue
		}
		t, err := c.describeTable(name)
		if err == nil && !t.hasRowID && !t.virtual && t.columns != nil {
			if o.keyed == nil {
				o.keyed = map[string]*StoredTable{}
			}
			o.keyed[name], err = c.storedTable(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *overwrites) note(c *conn, row *sqlite3.PreUpdateData) {
	if row.Op == sqlite3.AUTH_INSERT || isSystem(row.Table) { // no commit that changed one of those is undone
		return
	}
	table, oldID, newID := caps.Fold(row.Table), row.OldRowID, row.NewRowID
	t := o.keyed[table]
	if t != nil {
		if oldID = t.numberFromHook(row.Old); row.Op == sqlite3.AUTH_UPDATE {
			newID = t.numberFromHook(row.New)
		}
	}
	var columns []string
	var doubtful bool
	if row.Op == sqlite3.AUTH_UPDATE && oldID == newID {
		columns, doubtful = o.sets.inRow(c, table, row)
	}
	p := o.of(table, columns)
	if doubtful {
		p.Kind = programs.MaybeWritten
	}
	if t == nil && oldID == 0 && !slices.Contains(o.named, table) { // it is behind a virtual table, and its key is not known
		*p = programs.WholeTable(table, programs.MaybeWritten)
	} else if p.Rows = append(p.Rows, programs.RowRange{Low: oldID, High: oldID}); len(p.Rows) > 2*maxListedRanges {
		bound(p)
	}
}

func bound(p *programs.Patch) {
	if p.Sort(); len(p.Rows) > maxListedRanges {
		p.Coarsen()
	}
}

// footprint ends the transaction, which may have rolled some of its work back.
func (o *overwrites) footprint(rolledBack bool) programs.Footprint {
	for i := range o.list {
		if bound(&o.list[i]); rolledBack {
			o.list[i].Kind = programs.MaybeWritten
		}
	}
	return o.list
}

// number names a row in a footprint. Two keys with one number could only have an undo refused.
func (t *StoredTable) number(row []any) int64 {
	if id, ok := row[0].(int64); ok && t.HasRowID {
		return id
	}
	var key []byte
	for place, value := range row { // a decoded table has its key in this order, whatever the definition's
		if slices.Contains(t.Key, place) {
			key = appendKeyValue(key, value)
		}
	}
	sum := sha256.Sum256(key)
	return int64(binary.BigEndian.Uint64(sum[:]) >> 16)
}

func (t *StoredTable) numberFromHook(column func(int) (sqlite3.Value, error)) int64 {
	row := make([]any, len(t.Columns))
	for _, place := range t.Key {
		row[place], _ = hookValue(column(t.declared[place]))
	}
	return t.number(row)
}

// Written returns the values that the change wrote. That is the whole row if own, its commit's footprint, has that:
// what looks like an update may then have been one row's deletion and another's insertion.
func (r RowChange) Written(own programs.Footprint) programs.Patch {
	number := r.Table.number(r.Either())
	p := programs.Patch{Table: caps.Fold(r.Table.Name), Rows: []programs.RowRange{{Low: number, High: number}}}
	if r.Old != nil && !slices.ContainsFunc(own, func(o programs.Patch) bool { return len(o.Columns) == 0 && o.Meets(p) }) {
		for _, place := range r.Changed() {
			p.Columns = append(p.Columns, caps.Fold(r.Table.Columns[place]))
		}
	}
	return p
}

// WrittenBy returns the values that must be untouched for a commit's changes to be undone. own is its footprint.
func WrittenBy(changes []RowChange, own programs.Footprint) programs.Footprint {
	var all patches
	for _, r := range changes {
		one := r.Written(own)
		p := all.of(one.Table, one.Columns)
		p.Rows = append(p.Rows, one.Rows...)
	}
	for i := range all.list {
		all.list[i].Sort()
	}
	return all.list
}
