package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

// An undo puts back what one commit changed, and nothing else. It fails unless all of that is still as the commit left it.
// Of an updated row only the changed columns count, so payments may have moved a balance beside a limit that was set wrongly.

// ErrUndoNeedsAdmin refuses any other member's undo.
func ErrUndoNeedsAdmin() error { return forbidden("undoing a commit needs the admin capability") }

// beginUndo switches triggers off, since what they did is among the commit's rows. Constraints still hold.
func (c *conn) beginUndo(position uint64) error {
	if !c.world.env.Caps.Has(caps.Admin) {
		return ErrUndoNeedsAdmin()
	}
	if c.undoes = position; position == 0 || position >= c.world.own || c.restoring {
		return programs.ErrMalformed()
	}
	c.startSchemaWork() // which also throws the connection away afterwards
	_, triggers := c.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false)
	_, defensive := c.db.Config(sqlite3.DBCONFIG_DEFENSIVE, false) // for the tables behind virtual ones
	return errors.Join(triggers, defensive)
}

const reasonKeyAction = "a foreign key's action would also change rows that were written since"

// MetKeyAction reports whether an undo was rejected because it set off a foreign key's action.
func MetKeyAction(err error) bool {
	return errors.Is(err, failure.Rejected) && strings.Contains(err.Error(), reasonKeyAction)
}

// MetTakenValue reports whether an undo was rejected because of a UNIQUE constraint.
func MetTakenValue(err error) bool {
	e, ok := errors.AsType[*failure.Error](err)
	return ok && e.SQLite == int(sqlite3.CONSTRAINT_UNIQUE) || ok && e.SQLite == int(sqlite3.CONSTRAINT_PRIMARYKEY)
}

// UndoWay is how an undo puts rows back. Each way gets past more than the one before it, and costs more.
type UndoWay int

const (
	// RowByRow reverses each change with one statement.
	RowByRow UndoWay = iota
	// WithKeysOff sets off no foreign key's action, but then has every key of the strand checked.
	WithKeysOff
	// SettingAside also takes all updated rows out before it puts any back, since they may have swapped unique values.
	SettingAside
)

// UndoProgram returns the program that undoes the commit of some changes. The guards run first.
func UndoProgram(undo programs.Undo, changes []RowChange, way UndoWay, guards ...programs.Statement) ([]byte, error) {
	statements, written := append([]programs.Statement{{SQL: "PRAGMA defer_foreign_keys = ON"}}, guards...), len(changes)
	for _, r := range changes {
		statements = append(statements, r.mustStand(r.String()+" has changed since"))
	}
	var deletions, updates, insertions []programs.Statement
	aside := map[string]string{}
	for _, r := range slices.Backward(changes) {
		switch {
		case r.Old == nil:
			deletions = append(deletions, r.reversal())
		case r.New == nil:
			insertions = append(insertions, r.reversal())
		case way != SettingAside:
			updates = append(updates, r.reversal())
		default:
			t := r.Table
			if aside[t.Name] == "" {
				aside[t.Name] = fmt.Sprintf(`temp."set aside by undo %d"`, len(aside))
				updates = append(updates, programs.Statement{SQL: "CREATE TABLE " + aside[t.Name] + "(" + quoteAll(t.Columns) + ")"})
				insertions = append(insertions, programs.Statement{SQL: t.insertion() + " SELECT * FROM " + aside[t.Name]})
			}
			updates, written = append(updates, r.copyReversed(aside[t.Name]), RowChange{Table: t, New: r.New}.reversal()), written+2
		}
	}
	statements = slices.Concat(statements, deletions, updates, insertions) // in this order no key is taken twice
	// If each row is as it was, and there were only so many changes, then no other row has changed. The count alone
	// won't do: an action may have deleted a row that was to be updated.
	for _, r := range changes {
		if r.Old != nil && r.New != nil {
			statements = append(statements, RowChange{r.Table, r.New, r.Old}.mustStand(reasonKeyAction))
		}
	}
	statements = append(statements, programs.Statement{SQL: "SELECT require(total_changes() = ?, ?)", Args: []any{written, reasonKeyAction}})
	return programs.OneShot(statements, programs.OneShotOptions{Undoes: undo, ForeignKeysOff: way != RowByRow})
}

func (r RowChange) mustStand(reason string) programs.Statement {
	stands := r.Stands()
	return programs.Statement{SQL: "SELECT require((" + stands.SQL + "), ?)", Args: append(stands.Args, reason)}
}

func (r RowChange) either() []any {
	if r.Old != nil {
		return r.Old
	}
	return r.New
}

// String names the row.
func (r RowChange) String() string {
	return failure.Shorten(fmt.Sprintf("the row %v of %s", r.Table.keyIn(r.either()), r.Table.Name), 200)
}

// changed lists the places of the columns to which the commit gave a value.
func (r RowChange) changed() (places []int) {
	for i, value := range r.New {
		if r.Old == nil || !sameValue(r.Old[i], value) {
			places = append(places, i)
		}
	}
	return places
}

// terms spells some of a row's columns, each with a parameter after it.
func (r RowChange) terms(places []int, row []any, operator, separator string) (_ string, args []any) {
	var terms []string
	for _, place := range places {
		terms, args = append(terms, sqlite3.QuoteIdentifier(r.Table.Columns[place])+operator), append(args, row[place])
	}
	return strings.Join(terms, separator), args
}

// byKey selects the row. Changes tell keys apart by their spelling, but only the key's own collation can use its index.
func (r RowChange) byKey() (_ string, args []any) {
	key, args := r.terms(r.Table.Key, r.either(), " = ?", " AND ")
	if r.Table.HasRowID {
		return key, args
	}
	spelt, _ := r.terms(r.Table.Key, r.either(), " = ? COLLATE BINARY", " AND ")
	return key + " AND " + spelt, slices.Concat(args, args)
}

// Stands is a query that gives 1 if the change is still in place, and otherwise 0.
func (r RowChange) Stands() programs.Statement {
	key, args := r.byKey()
	from := "EXISTS (SELECT 1 FROM main." + sqlite3.QuoteIdentifier(r.Table.Name) + " WHERE " + key
	if r.New == nil {
		return programs.Statement{SQL: "SELECT NOT " + from + ")", Args: args}
	}
	same, values := r.terms(r.changed(), r.New, " IS ? COLLATE BINARY", " AND ")
	return programs.Statement{SQL: "SELECT " + from + " AND " + same + ")", Args: append(args, values...)}
}

func (r RowChange) reversal() programs.Statement {
	table := "main." + sqlite3.QuoteIdentifier(r.Table.Name)
	key, args := r.byKey()
	switch {
	case r.Old == nil:
		return programs.Statement{SQL: "DELETE FROM " + table + " WHERE " + key, Args: args}
	case r.New == nil:
		return programs.Statement{SQL: r.Table.insertion() + " VALUES (?" + strings.Repeat(", ?", len(r.Old)-1) + ")", Args: r.Old}
	}
	set, values := r.terms(r.changed(), r.Old, " = ?", ", ")
	return programs.Statement{SQL: "UPDATE OR ABORT " + table + " SET " + set + " WHERE " + key, Args: append(values, args...)}
}

func (t *StoredTable) insertion() string {
	return "INSERT OR ABORT INTO main." + sqlite3.QuoteIdentifier(t.Name) + "(" + quoteAll(t.Columns) + ")"
}

// copyReversed copies an updated row to another table, with its old values where the commit changed it.
func (r RowChange) copyReversed(to string) programs.Statement {
	var values []string
	var old []any
	for place, column := range r.Table.Columns {
		if sameValue(r.Old[place], r.New[place]) {
			values = append(values, sqlite3.QuoteIdentifier(column))
		} else {
			values, old = append(values, "?"), append(old, r.Old[place])
		}
	}
	key, args := r.byKey()
	return programs.Statement{
		SQL: "INSERT INTO " + to + " SELECT " + strings.Join(values, ", ") + " FROM main." + sqlite3.QuoteIdentifier(r.Table.Name) + " WHERE " + key, Args: append(old, args...),
	}
}
