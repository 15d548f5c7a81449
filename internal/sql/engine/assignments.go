package engine

import (
	"bytes"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// assignments are the columns that a statement may assign, by table.
type assignments map[string][]assignment

// assignment is those of one trigger, or of the statement itself.
type assignment struct {
	trigger string
	columns []string
}

func (all *assignments) add(table, trigger, column string) {
	if *all == nil {
		*all = assignments{}
	}
	list := (*all)[table]
	if i := slices.IndexFunc(list, func(a assignment) bool { return a.trigger == trigger }); i >= 0 {
		list[i].columns = addName(list[i].columns, column)
	} else {
		(*all)[table] = append(list, assignment{trigger, []string{column}})
	}
}

// inRow returns the columns that an update of a row may be assigning, and whether it may be only some of them.
// The hook doesn't say which trigger is running, but it can't be one that leaves out a column which changes.
func (all assignments) inRow(c *conn, table string, row *sqlite3.PreUpdateData) (columns []string, doubtful bool) {
	list := all[table]
	if len(list) == 1 {
		return list[0].columns, false
	}
	possible := slices.Clone(list)
	for _, a := range list {
		for _, column := range a.columns {
			if c.surelyChanges(table, column, row) {
				possible = slices.DeleteFunc(possible, func(other assignment) bool { return !slices.Contains(other.columns, column) })
			}
		}
	}
	for _, a := range possible {
		for _, column := range a.columns {
			columns = addName(columns, column)
		}
	}
	return columns, slices.ContainsFunc(possible, func(a assignment) bool { return len(a.columns) < len(columns) })
}

func (c *conn) surelyChanges(table, column string, row *sqlite3.PreUpdateData) bool {
	t := c.tables[table]
	if t == nil || !slices.Contains(t.columns, column) {
		return false
	}
	place := slices.Index(t.columns, column)
	was, _ := hookValue(row.Old(place))
	is, _ := hookValue(row.New(place))
	return !c.module.gaveDefault(c.db, place) && !bytes.Equal(appendKeyValue(nil, was), appendKeyValue(nil, is))
}
