package engine

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// In a window, a write only lists rows. The host then changes them all by one statement that the engine has written, under
// the checks that any member's gets. That statement has none of the member's values in it: it asks for them by functions.

// numberedRows numbers the rows that a statement may change or must tell apart, from 1. A row that is read twice gets one number.
type numberedRows struct {
	numbers map[string]int64
	// identities are what the host finds each by: a table's key, or else all of its values.
	identities [][]any
}

// numberOf numbers a row. Unless repeats is nil, equal rows may be many, and it counts those so far.
func (v *visit) numberOf(identity []any, repeats map[string]int) (int64, error) {
	name := nameOfRow(identity)
	if repeats != nil {
		repeats[name]++
		name += strconv.Itoa(repeats[name])
	}
	if number, known := v.numbered.numbers[name]; known {
		return number, nil
	}
	if v.numbered.numbers == nil {
		v.numbered.numbers = map[string]int64{}
	}
	v.numbered.identities = append(v.numbered.identities, identity)
	v.numbered.numbers[name] = int64(len(v.numbered.identities))
	return v.numbered.numbers[name], v.hold(len(name))
}

func nameOfRow(values []any) string {
	encoded, _ := programs.AppendArgs(nil, values, nil) // SQLite has held them
	return string(encoded)
}

// rowChange is what one statement of a confined member does to its target.
type rowChange struct {
	// of is the member's statement, while it runs.
	of   *prepared
	pane *pane
	verb caps.Verb
	// columns are those that it gives values, and given those values for each row.
	columns []int
	given   [][]any
	// old has each row's identity, unless they are new, and places finds a row by that.
	old    [][]any
	places map[string]int
	// found has the places of those that the host's statement has met.
	found map[int]bool
}

// Update implements [sqlite3.VTabUpdater].
func (t *paneTable) Update(args ...sqlite3.Value) (int64, error) {
	c, p := &t.w.listed, t.pane()
	if c.pane == nil {
		if err := c.begin(p); err != nil {
			return 0, t.fail(err)
		}
	}
	size := 0
	given := make([]any, len(c.columns))
	for i, column := range c.columns {
		value, bytes := hookValue(args[2+column], nil)
		given[i], size = value, size+bytes+valueOverhead
	}
	c.given = append(c.given, given)
	switch {
	case c.verb == caps.Insert:
	case p.hasRowID():
		c.old = append(c.old, []any{args[0].Int64()})
	default:
		c.old = append(c.old, t.w.numbered.identities[args[0].Int64()-1])
	}
	// The row id that RETURNING may ask for stays as it was.
	return t.w.host.world.shown.lastID, t.fail(t.w.hold(size))
}

func (c *rowChange) begin(p *pane) error {
	c.pane, c.verb = p, c.of.Verb
	names := c.of.Columns
	if c.verb == caps.Update {
		names = c.of.sets[p.name][0].columns
	} else if c.verb == caps.Insert && names == nil && !c.of.givesDefaults() {
		for i := range p.columns {
			c.columns = append(c.columns, i)
		}
	}
	for _, name := range names {
		column := p.place(name)
		if column < 0 {
			return errChosenRowID(p.name)
		}
		c.columns = append(c.columns, column)
	}
	return nil
}

// finishChange returns the change that the window's statement has listed.
func (v *visit) finishChange() (rowChange, error) {
	c := v.listed
	c.of = nil
	// Whether an id is the next in a table would tell how many rows that has had.
	if p := c.pane; c.verb == caps.Insert && p.table != nil && !p.whole {
		if i := slices.Index(c.columns, p.place(p.table.rowIDColumn)); i >= 0 && slices.ContainsFunc(c.given, func(row []any) bool { return row[i] != nil }) {
			return c, errChosenRowID(p.name)
		}
	}
	if c.old != nil {
		c.places, c.found = make(map[string]int, len(c.old)), map[int]bool{}
	}
	for i, identity := range c.old {
		c.places[nameOfRow(identity)] = i
	}
	return c, nil
}

// The functions by which the host's statement reads the change.
const (
	// givenFunction takes a row's place and a column's, and oldFunction the same for a part of the row's identity.
	givenFunction, oldFunction = "strand_given", "strand_old"
	// placeFunction takes an identity, and gives NULL unless that row is to change.
	placeFunction = "strand_place"
)

// statement returns the SQL that makes the change, and its arguments.
func (c *rowChange) statement() (sql string, args []any) {
	p, count := c.pane, []any{len(c.given) - 1}
	const eachRow = " FROM generate_series(0, ?)"
	values := func(function, row string, n int) (calls []string) {
		for i := range n {
			calls = append(calls, fmt.Sprintf("%s(%s, %d)", function, row, i))
		}
		return calls
	}
	if c.verb == caps.Insert {
		sql = "INSERT INTO " + p.target()
		if c.columns == nil {
			return sql + " DEFAULT VALUES", nil
		}
		if sql += "(" + listOf(c.columns, p.quoted) + ") "; len(c.given) == 1 {
			return sql + "VALUES (?" + strings.Repeat(", ?", len(c.columns)-1) + ")", c.given[0]
		}
		return sql + "SELECT " + strings.Join(values(givenFunction, "value", len(c.columns)), ", ") + eachRow, count
	}
	var place, where string
	if p.hidesNothing() {
		identity := listOf(p.identity, p.quoted)
		place, args = placeFunction+"("+identity+")", count
		where = "(" + identity + ") IN (SELECT " + strings.Join(values(oldFunction, "value", len(p.identity)), ", ") + eachRow + ")"
	} else {
		// SQLite tests a term with a subquery after the view's own, and no index can serve it.
		place = placeFunction + "(" + listOf(p.columns, func(c paneColumn) string { return sqlite3.QuoteIdentifier(c.name) }) + ")"
		where = "(SELECT " + place + ") IS NOT NULL"
		if i := slices.IndexFunc(p.keys, c.hasKey); i >= 0 {
			where, args = fmt.Sprintf("%s IN (SELECT %s(value, %d)%s) AND %s", p.quoted(p.keys[i]), oldFunction, p.keys[i], eachRow, where), count
		}
	}
	if c.verb == caps.Delete {
		return "DELETE FROM " + p.target() + " WHERE " + where, args
	}
	sets := values(givenFunction, place, len(c.columns))
	for i, column := range c.columns {
		sets[i] = p.quoted(column) + " = " + sets[i]
	}
	return "UPDATE " + p.target() + " SET " + strings.Join(sets, ", ") + " WHERE " + where, args
}

// hasKey reports whether a key finds all the rows of a view that are to change.
func (c *rowChange) hasKey(column int) bool {
	return !slices.ContainsFunc(c.old, func(row []any) bool { return row[column] == nil })
}

// applyChange makes the change, and returns what the member may know of its effect.
func (c *conn) applyChange(change *rowChange, mayContinue bool) (e programs.Effect, err error) {
	shown := &c.world.shown
	invariant.Check(c.window == nil && change.of == nil, "rows change only after the member's own statement has ended")
	invariant.Check(change.verb == caps.Insert || len(change.old) == len(change.given), "each row that is to change has its identity")
	if change.given != nil {
		sql, values := change.statement()
		args, err := programs.AppendArgs(nil, values, nil)
		if err != nil {
			return shown.effect(), err
		}
		start := c.out.mark()
		c.world.statement--
		c.applying = change
		p, done, err := c.runDirectly([]byte(sql), args, mayContinue)
		c.applying = nil
		if c.out.backTo(start); p == nil { // no row has had a part in that
			return shown.effect(), err
		} else if err != nil {
			shown.changes = 0
			return shown.effect(), withoutValues(err)
		} else if !change.pane.hidesNothing() && len(change.found) < len(change.places) {
			c.ended = true // the others have been changed
			return shown.effect(), forbidden("changing a row of %s needs the read capability, since its values differ each time that it is computed", change.pane.name)
		}
		if e.RowsAffected = done.RowsAffected; change.pane.hidesNothing() && done.Inserted {
			e, shown.lastID = done, done.LastInsertID
		}
	}
	shown.changes, shown.total, shown.changed = e.RowsAffected, shown.total+e.RowsAffected, true
	shown.inserted, e.LastInsertID = shown.inserted || change.verb == caps.Insert, shown.lastID
	return e, nil
}

// defineChangeFunctions gives NULL for all of them, except while a change is applied.
func (c *conn) defineChangeFunctions() error {
	cell := func(rows func(*rowChange) [][]any) sqlite3.ScalarFunction {
		return func(ctx sqlite3.Context, args ...sqlite3.Value) {
			switch {
			case c.applying == nil:
			case args[0].Type() == sqlite3.NULL:
				c.world.fail(ctx, forbidden("a trigger has changed a row that the statement had yet to reach, and finding that again needs select: on its whole table"))
			default:
				giveValue(ctx, rows(c.applying)[args[0].Int()][args[1].Int()])
			}
		}
	}
	return errors.Join(
		c.db.CreateFunction(givenFunction, 2, sqlite3.DIRECTONLY, cell(func(c *rowChange) [][]any { return c.given })),
		c.db.CreateFunction(oldFunction, 2, sqlite3.DIRECTONLY, cell(func(c *rowChange) [][]any { return c.old })),
		c.db.CreateFunction(placeFunction, -1, sqlite3.DIRECTONLY, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			if c.applying == nil {
				return
			}
			if place, listed := c.applying.places[nameOfRow(goValues(args))]; listed {
				c.applying.found[place] = true
				ctx.ResultInt(place)
			}
		}))
}

// givesDefaults reports whether an INSERT says DEFAULT VALUES.
func (p *prepared) givesDefaults() bool {
	l := sqltext.Lexer{Text: p.sql[p.Source:]}
	return l.Accept("default")
}
