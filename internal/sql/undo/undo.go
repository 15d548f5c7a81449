// Package undo writes the program that puts back what one commit changed, and nothing else.
//
// It fails unless all of that is still as the commit left it. Of an updated row only the changed columns count, so payments may
// have moved a balance beside a limit that was set wrongly.
package undo

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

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

// Way is how an undo puts rows back. Each way gets past more than the one before it, and costs more.
type Way int

const (
	// RowByRow reverses each change with one statement.
	RowByRow Way = iota
	// WithKeysOff sets off no foreign key's action, but then has every key of the strand checked.
	WithKeysOff
	// SettingAside also takes all updated rows out before it puts any back, since they may have swapped unique values.
	SettingAside
)

// Program returns the program that undoes the commit of some changes. The guards run first.
func Program(undo programs.Undo, changes []engine.RowChange, way Way, guards ...programs.Statement) ([]byte, error) {
	statements, written := append([]programs.Statement{{SQL: "PRAGMA defer_foreign_keys = ON"}}, guards...), len(changes)
	for _, r := range changes {
		statements = append(statements, change(r).mustStand(r.String()+" has changed since"))
	}
	var deletions, updates, insertions []programs.Statement
	aside := map[string]string{}
	for _, row := range slices.Backward(changes) {
		switch r := change(row); {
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
				updates = append(updates, programs.Statement{SQL: "CREATE TABLE " + aside[t.Name] + "(" + engine.QuoteAll(t.Columns) + ")"})
				insertions = append(insertions, programs.Statement{SQL: insertion(t) + " SELECT * FROM " + aside[t.Name]})
			}
			updates, written = append(updates, r.copyReversed(aside[t.Name]), change{Table: t, New: r.New}.reversal()), written+2
		}
	}
	statements = slices.Concat(statements, deletions, updates, insertions) // in this order no key is taken twice
	// If each row is as it was, and there were only so many changes, then no other row has changed. The count alone
	// won't do: an action may have deleted a row that was to be updated.
	for _, r := range changes {
		if r.Old != nil && r.New != nil {
			statements = append(statements, change{Table: r.Table, Old: r.New, New: r.Old}.mustStand(reasonKeyAction))
		}
	}
	statements = append(statements, programs.Statement{SQL: "SELECT require(total_changes() = ?, ?)", Args: []any{written, reasonKeyAction}})
	return programs.OneShot(statements, programs.OneShotOptions{Undoes: undo, ForeignKeysOff: way != RowByRow})
}

// change spells a row's change as SQL.
type change engine.RowChange

func (r change) mustStand(reason string) programs.Statement {
	stands := Stands(engine.RowChange(r))
	return programs.Statement{SQL: "SELECT require((" + stands.SQL + "), ?)", Args: append(stands.Args, reason)}
}

// terms spells some of a row's columns, each with a parameter after it.
func (r change) terms(places []int, row []any, operator, separator string) (_ string, args []any) {
	var terms []string
	for _, place := range places {
		terms, args = append(terms, sqlite3.QuoteIdentifier(r.Table.Columns[place])+operator), append(args, row[place])
	}
	return strings.Join(terms, separator), args
}

// byKey selects the row. Changes tell keys apart by their spelling, but only the key's own collation can use its index.
func (r change) byKey() (_ string, args []any) {
	row := engine.RowChange(r).Either()
	key, args := r.terms(r.Table.Key, row, " = ?", " AND ")
	if r.Table.HasRowID {
		return key, args
	}
	spelt, _ := r.terms(r.Table.Key, row, " = ? COLLATE BINARY", " AND ")
	return key + " AND " + spelt, slices.Concat(args, args)
}

// Stands is a query that gives 1 if the change is still in place, and otherwise 0.
func Stands(row engine.RowChange) programs.Statement {
	r := change(row)
	key, args := r.byKey()
	from := "EXISTS (SELECT 1 FROM main." + sqlite3.QuoteIdentifier(r.Table.Name) + " WHERE " + key
	if r.New == nil {
		return programs.Statement{SQL: "SELECT NOT " + from + ")", Args: args}
	}
	same, values := r.terms(engine.RowChange(r).Changed(), r.New, " IS ? COLLATE BINARY", " AND ")
	return programs.Statement{SQL: "SELECT " + from + " AND " + same + ")", Args: append(args, values...)}
}

func (r change) reversal() programs.Statement {
	table := "main." + sqlite3.QuoteIdentifier(r.Table.Name)
	key, args := r.byKey()
	switch {
	case r.Old == nil:
		return programs.Statement{SQL: "DELETE FROM " + table + " WHERE " + key, Args: args}
	case r.New == nil:
		return programs.Statement{SQL: insertion(r.Table) + " VALUES (?" + strings.Repeat(", ?", len(r.Old)-1) + ")", Args: r.Old}
	}
	set, values := r.terms(engine.RowChange(r).Changed(), r.Old, " = ?", ", ")
	return programs.Statement{SQL: "UPDATE OR ABORT " + table + " SET " + set + " WHERE " + key, Args: append(values, args...)}
}

func insertion(t *engine.StoredTable) string {
	return "INSERT OR ABORT INTO main." + sqlite3.QuoteIdentifier(t.Name) + "(" + engine.QuoteAll(t.Columns) + ")"
}

// copyReversed copies an updated row to another table, with its old values where the commit changed it.
func (r change) copyReversed(to string) programs.Statement {
	var values []string
	var old []any
	changed := engine.RowChange(r).Changed()
	for place, column := range r.Table.Columns {
		if _, differs := slices.BinarySearch(changed, place); !differs {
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
