package engine

import (
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A device with no copy may keep whole views. Its stale reads run in a window whose panes have those rows, and whose host is empty.

// columnsQuery asks how a view's columns compare, which no SQL tells. Only this very text has a meaning.
const columnsQuery = "SELECT strand_columns(?)"

// KeptQueries returns what a voter is asked for a view or table that is to be kept.
func KeptQueries(view string) (columns, rows programs.Statement) {
	return programs.Statement{SQL: columnsQuery, Args: []any{view}}, programs.Statement{SQL: "SELECT * FROM " + sqlite3.QuoteIdentifier(view)}
}

// keptColumn is a [paneColumn] as it travels.
type keptColumn struct {
	Name, Declared, Collation string
	Computed                  bool
}

// answerColumns returns the statement that gives the answer to a columnsQuery.
func (c *conn) answerColumns(args []byte) (sql, answer []byte, _ error) {
	d := programs.Decoder{Rest: args}
	d.Count()
	given, _ := d.Value().(string)
	name, held := caps.Fold(given), c.world.env.Caps
	if !held.Allows(caps.Select, name) || isInternal(name) || sqltext.IsPrivate(name) {
		return nil, nil, errUnselectable(name)
	}
	p, err := c.describePane(name, held)
	if err != nil {
		return nil, nil, withoutValues(err)
	} else if p.columns == nil {
		return nil, nil, failure.New(failure.SQL, "the strand has no table or view %s", failure.Shorten(name, 200))
	}
	var columns []keptColumn
	for _, column := range p.columns {
		columns = append(columns, keptColumn{column.name, column.declared, column.collation, column.computed})
	}
	encoded, _ := json.Marshal(columns) // it has only texts and flags
	answer, err = programs.AppendArgs(nil, []any{encoded}, nil)
	return []byte("SELECT ?"), answer, err
}

// KeptView has the encoded results of a view's [KeptQueries].
type KeptView struct{ Columns, Rows []byte }

// KeptBase returns a state that has only some views. An [programs.Env] for it must have [KeptCaps].
func KeptBase(strand ids.Strand, views map[string]KeptView) (Base, error) {
	all := new(panes)
	for _, name := range slices.Sorted(maps.Keys(views)) {
		p, err := keptPane(name, views[name])
		if err != nil {
			return Base{}, failure.New(failure.Internal, "the kept view %s can't be read: %v", name, err)
		}
		all.add(p)
	}
	return Base{Strand: strand, Epoch: math.MaxUint64, Pages: pages.Empty{}, kept: all}, nil
}

// KeptCaps send every statement to a window.
var KeptCaps = caps.Of(caps.Selects)

func keptPane(name string, view KeptView) (*pane, error) {
	described, err := programs.DecodeResults(view.Columns)
	results, unread := programs.DecodeResults(view.Rows)
	if err != nil || unread != nil || len(results) != 1 || len(described) != 1 || len(described[0].Rows) != 1 {
		return nil, errors.Join(programs.ErrMalformed(), err, unread)
	}
	var columns []keptColumn
	encoded, _ := described[0].Rows[0][0].([]byte)
	if err := json.Unmarshal(encoded, &columns); err != nil || len(columns) != len(results[0].Columns) {
		return nil, errors.Join(programs.ErrMalformed(), err)
	}
	p := &pane{name: name, whole: true, kept: &results[0]}
	for _, c := range columns {
		p.columns = append(p.columns, paneColumn{name: c.Name, declared: c.Declared, collation: c.Collation, computed: c.Computed})
	}
	return p, nil
}

func (p *panes) errNotKept(name string) error {
	return failure.New(failure.Invalid, "this device doesn't keep %s, so a stale read can use only %s", failure.Shorten(name, 200),
		listOf(p.list, func(p *pane) string { return p.name }))
}
