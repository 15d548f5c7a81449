package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// Most builds of SQLite take a double-quoted word that names no column for a string, and people's scripts rely on it.
// But programs quote every name, and a column that a migration has renamed would silently become text in their statements.
// So the word is a string only where no migration can have taken a column away: in the rows of VALUES, where none is
// in scope, and in the definition of a table or of its indexes, in the transaction that gives the table its columns.

// maxRequotes bounds how often one statement is compiled again.
const maxRequotes = 100

// quotedValue locates a double-quoted word that stands where a string may.
type quotedValue struct {
	start, end int
	certain    bool // no column is in scope there
}

// definesOwnColumns reports whether every column that a statement can name was defined by it, or in its transaction.
func (c *conn) definesOwnColumns(d *definition) bool {
	return d.listsColumns || d.subject != "" && slices.Contains(c.newTables, d.subject)
}

// noteNewTable precedes a statement of classSchema.
func (c *conn) noteNewTable(d *definition) error {
	if !d.listsColumns {
		return nil
	}
	idle, err := c.changesNothing(d)
	if !idle {
		c.newTables = append(c.newTables, d.object)
	}
	return err
}

// missingQuoted returns the double-quoted word that SQLite has failed to find as a column, if that is the error.
func missingQuoted(err error) string {
	_, rest, _ := strings.Cut(errorText(err), "no such column: ")
	if word, _, hinted := strings.Cut(rest, " - should this be a string literal"); hinted {
		return word
	}
	return ""
}

// requote returns sql with the word that SQLite has just failed to find in single quotes, if it may be a string.
// ownColumns says that the word can't be a column that has gone.
func requote(sql string, ownColumns bool, err error) (string, bool) {
	e, ok := errors.AsType[*sqlite3.Error](err)
	if !ok || e.SQL() == "" || missingQuoted(err) == "" {
		return "", false
	}
	at, values := len(sql)-len(e.SQL()), quotedValues(sql)
	if !slices.ContainsFunc(values, func(v quotedValue) bool { return v.start == at && (v.certain || ownColumns) }) {
		return "", false
	}
	var changed strings.Builder
	copied := 0
	for _, v := range values {
		if v.start == at || v.certain {
			changed.WriteString(sql[copied:v.start])
			changed.WriteString(sqlite3.Quote(token{tokenName, sql[v.start:v.end]}.unquoted()))
			copied = v.end
		}
	}
	return changed.String() + sql[copied:], true
}

var beforeValue = []string{"=", "<", ">", "|", "like", "glob", "then", "else"}

func quotedValues(sql string) (values []quotedValue) {
	var (
		lists  []bool // for each open parenthesis, whether it holds a list of values
		inRows bool   // between the rows of an outermost VALUES
		last   token
	)
	l := lexer{text: sql}
	for t := l.next(); t.kind != tokenEnd; last, t = t, l.next() {
		switch {
		case t.is("("):
			lists = append(lists, last.is("in") || last.is("values") || inRows && len(lists) == 0)
		case t.is(")"):
			lists = lists[:max(len(lists)-1, 0)]
		case t.is("select") && len(lists) > 0:
			lists[len(lists)-1] = false
		case t.kind == tokenWord && len(lists) == 0:
			inRows = t.is("values")
		case t.kind == tokenName && t.text[0] == '"':
			ahead := l
			next := ahead.next()
			listed := len(lists) > 0 && lists[len(lists)-1] && (last.is("(") || last.is(",")) && (next.is(")") || next.is(","))
			if listed || slices.ContainsFunc(beforeValue, last.is) && !next.is(".") && !next.is("(") {
				values = append(values, quotedValue{l.start, l.end, listed && inRows && len(lists) == 1})
			}
		}
	}
	return values
}
