package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/sqltext"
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
func (c *conn) definesOwnColumns(d *sqltext.Definition) bool {
	return d.ListsColumns || d.Subject != "" && slices.Contains(c.newTables, d.Subject)
}

// noteNewTable precedes a statement of classSchema.
func (c *conn) noteNewTable(d *sqltext.Definition) error {
	if !d.ListsColumns {
		return nil
	}
	idle, err := c.changesNothing(d)
	if !idle {
		c.newTables = append(c.newTables, d.Object)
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
			changed.WriteString(sqlite3.Quote(sqltext.Token{Kind: sqltext.TokenName, Text: sql[v.start:v.end]}.Unquoted()))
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
		last   sqltext.Token
	)
	l := sqltext.Lexer{Text: sql}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; last, t = t, l.Next() {
		switch {
		case t.Is("("):
			lists = append(lists, last.Is("in") || last.Is("values") || inRows && len(lists) == 0)
		case t.Is(")"):
			lists = lists[:max(len(lists)-1, 0)]
		case t.Is("select") && len(lists) > 0:
			lists[len(lists)-1] = false
		case t.Kind == sqltext.TokenWord && len(lists) == 0:
			inRows = t.Is("values")
		case t.Kind == sqltext.TokenName && t.Text[0] == '"':
			ahead := l
			next := ahead.Next()
			listed := len(lists) > 0 && lists[len(lists)-1] && (last.Is("(") || last.Is(",")) && (next.Is(")") || next.Is(","))
			if listed || slices.ContainsFunc(beforeValue, last.Is) && !next.Is(".") && !next.Is("(") {
				values = append(values, quotedValue{l.Start, l.End, listed && inRows && len(lists) == 1})
			}
		}
	}
	return values
}
