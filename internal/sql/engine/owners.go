package engine

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A row's owners are the members whose ids are among its values. A view that shows only its reader's own rows of one table
// can change only with those, so a voter need not run it again for everybody else's commits.

// Owned stands for one member's rows of a table, which is named in lower case.
type Owned struct{ Table, Member string }

// Anyone is the member of rows whose owners are not known.
const Anyone = "*"

// Owners says whose rows a batch has changed, before or after, in the tables that were followed.
type Owners struct {
	Followed []string
	Rows     []Owned
}

const (
	memberIDLength = 16
	// maxOwnedRows bounds the rows of one transaction that are looked at, and the owners that it notes.
	maxOwnedRows = 256
)

// ownedRows is what one transaction has changed in the followed tables.
type ownedRows struct {
	list []Owned
	rows int
	// unknown says that the list is not complete.
	unknown bool
}

// TakeOwners follows a [Writer.Cut], and says which tables the next batch is to follow.
func (w *Writer) TakeOwners(follow []string) Owners {
	taken := w.owners
	w.owners = Owners{Followed: follow}
	return taken
}

func (c *conn) noteOwners(row *sqlite3.PreUpdateData) {
	table, o := caps.Fold(row.Table), &c.owned
	if o.unknown || !slices.Contains(c.followed, table) {
		return
	}
	note := func(column func(int) (sqlite3.Value, error)) {
		for i := range row.Count() {
			v, err := column(i)
			if err != nil {
				o.unknown = true
			} else if v.Type() == sqlite3.TEXT && len(v.RawText()) == memberIDLength {
				o.list = append(o.list, Owned{table, v.Text()})
			}
		}
	}
	if row.Op != sqlite3.AUTH_INSERT {
		note(row.Old)
	}
	if row.Op != sqlite3.AUTH_DELETE {
		note(row.New)
	}
	o.rows++
	o.unknown = o.unknown || max(o.rows, len(o.list)) > maxOwnedRows
}

// keepOwners follows a commit.
func (w *Writer) keepOwners(c *conn) {
	if !c.owned.unknown && !c.restoring {
		w.owners.Rows = append(w.owners.Rows, c.owned.list...)
		return
	}
	for _, table := range c.followed {
		w.owners.Rows = append(w.owners.Rows, Owned{table, Anyone})
	}
}

// ownTableOf returns the table of which a view shows only its reader's own rows, or "" if that is not certain.
func (c *conn) ownTableOf(view string) (string, error) {
	found, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'view' AND lower(name) = ?`, view)
	if err != nil || len(found) != 1 {
		return "", err
	}
	name, where := loneTableOf(text(found[0][0]))
	if name == "" || !utf8.ValidString(name) || isSystem(name) || isInternal(name) {
		return "", nil
	}
	// A generated column's value may not reach the hook.
	plain, err := c.query(`SELECT 1 FROM pragma_table_list(?1) WHERE schema = 'main' AND type = 'table'
		AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1, 'main') WHERE hidden)`, name)
	if err != nil || len(plain) == 0 {
		return "", err
	}
	table, err := c.describePane(name, caps.Of(caps.Read))
	if err != nil {
		return "", err
	}
	// Only such a column equals an id just where it has the same bytes.
	holdsIDs := func(column string) bool {
		i := table.place(column)
		return i >= 0 && table.columns[i].collation == "BINARY" && !table.columns[i].isNumeric()
	}
	if !demandsReader(symbolsOf(where, holdsIDs)) {
		return "", nil
	}
	return name, nil
}

// loneTableOf returns the table and the WHERE clause of a query that reads nothing else, and that table only once.
func loneTableOf(sql string) (table string, where []sqltext.Token) {
	var all []sqltext.Token
	selects := 0
	for l := (sqltext.Lexer{Text: sql}); l.End < len(sql); {
		t := l.Next()
		if len(all) > 0 && all[len(all)-1].Is("in") && !t.Is("(") {
			return "", nil
		} else if t.Is("select") {
			selects++
		}
		if t.Text != "" {
			all = append(all, t)
		}
	}
	from := outermost(all, "from")
	clause := from + outermost(all[from:], "where")
	if words := clause - from; selects != 1 || clause == len(all) || words < 2 || words > 4 || words == 4 && !all[from+2].Is("as") || words == 3 && all[from+1].Is("(") {
		return "", nil
	}
	where = all[clause+1:]
	return all[from+1].Name(), where[:outermost(where, "group", "having", "order", "limit")]
}

// outermost finds the first of some keywords that is outside any parentheses, or else the end.
func outermost(tokens []sqltext.Token, keywords ...string) int {
	depth := 0
	for i, t := range tokens {
		switch {
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		case depth == 0 && slices.ContainsFunc(keywords, t.Is):
			return i
		}
	}
	return len(tokens)
}

var symbols = map[string]string{
	"(": "(", ")": ")", ",": ",", ".": ".", "=": "=", "==": "=", "or": "|", "and": "&", "in": "i", "strand_member": "m",
	"between": "?", "case": "?", // which give AND and OR other meanings
}

// symbolsOf spells an expression with one byte for each token: c for a column that holds ids, and x for anything else.
func symbolsOf(tokens []sqltext.Token, holdsIDs func(column string) bool) string {
	var spelt strings.Builder
	for _, t := range tokens {
		switch symbol := symbols[caps.Fold(t.Text)]; {
		case symbol != "":
			spelt.WriteString(symbol)
		case t.Text[0] != '\'' && holdsIDs(t.Name()):
			spelt.WriteByte('c')
		default:
			spelt.WriteByte('x')
		}
	}
	return spelt.String()
}

var namesReader = regexp.MustCompile(strings.ReplaceAll(`^(C=+m\(\)|m\(\)=+C|m\(\)i\((C,)*C\))$`, "C", `([cx]\.)?c`))

// demandsReader reports whether an expression can be true only of a row that its reader owns.
func demandsReader(e string) bool {
	if strings.Contains(e, "?") {
		return false
	} else if terms := splitOutermost(e, '|'); len(terms) > 1 {
		return !slices.ContainsFunc(terms, func(term string) bool { return !demandsReader(term) })
	} else if terms := splitOutermost(e, '&'); len(terms) > 1 {
		return slices.ContainsFunc(terms, demandsReader)
	} else if len(e) > 2 && e[0] == '(' && len(splitOutermost(e[1:], ')')[0]) == len(e)-2 {
		return demandsReader(e[1 : len(e)-1])
	}
	return namesReader.MatchString(e)
}

func splitOutermost(e string, separator byte) (terms []string) {
	depth, start := 0, 0
	for i := range len(e) {
		switch {
		case depth == 0 && e[i] == separator:
			terms, start = append(terms, e[start:i]), i+1
		case e[i] == '(':
			depth++
		case e[i] == ')':
			depth--
		}
	}
	return append(terms, e[start:])
}
