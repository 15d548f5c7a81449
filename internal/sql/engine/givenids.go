package engine

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A member without write may not choose a row id. The preupdate hook shows only the id that a row ended up with, and
// nothing of a row that was skipped, though that raises AUTOINCREMENT's counter too. So such a member's INSERT runs in a
// form that passes each id that it gives through a function of ours.

const noteGivenID = "strand_given_id"

// idRange spans the row ids that a statement has given.
type idRange struct {
	any       bool
	low, high int64
}

func (r *idRange) add(id int64) {
	if !r.any {
		*r = idRange{true, id, id}
	}
	r.low, r.high = min(r.low, id), max(r.high, id)
}

func (r idRange) holds(id int64) bool { return r.any && r.low <= id && id <= r.high }

// noteGivenID returns an id as the integer that it has noted, so that SQLite can't read it as another.
func (c *conn) noteGivenID(ctx sqlite3.Context, args ...sqlite3.Value) {
	if c.rows.reach < math.MaxInt64 {
		c.rows.reach++
	}
	switch id := args[0]; {
	case id.Type() == sqlite3.NULL:
	case id.NumericType() == sqlite3.INTEGER,
		id.Type() == sqlite3.FLOAT && id.Float() == math.Trunc(id.Float()) && math.Abs(id.Float()) < math.MaxInt64:
		c.rows.given.add(id.Int64())
		ctx.ResultInt64(id.Int64())
	default:
		ctx.ResultError(sqlite3.MISMATCH)
	}
}

// compileNoting gives an INSERT that names its table's row id the form that notes the ids given.
func (c *conn) compileNoting(p *prepared) error {
	s := sqltext.ShapeOf(p.text)
	l := sqltext.Lexer{Text: p.text, End: s.Source}
	if ahead := l; p.noting != nil || p.givesNoID || ahead.Accept("default") {
		return nil
	}
	columns := p.Columns
	if columns == nil {
		stored, err := c.query(pragmaOn("table_info", p.Table)) // which leaves out generated columns
		if err != nil {
			return err
		}
		for _, column := range stored {
			columns = append(columns, caps.Fold(text(column[1])))
		}
	}
	end := endOfSource(l)
	source := p.text[s.Source:end]
	if !mayGiveID(source, columns, p.target.rowIDColumn) {
		p.givesNoID = true
		return nil
	}
	if combinesLaterList(source) {
		return forbidden("giving row ids from a compound query with a later VALUES of several rows needs the write capability: " +
			"give NULL, or put that list first")
	}
	if nestsTypedList(source) {
		return forbidden("giving row ids from a query whose inner VALUES of several rows holds a CAST or a subquery, or starts a compound, needs the write capability: " +
			"give NULL, or use a plain list")
	}
	noting := &prepared{Shape: p.Shape, sql: p.sql, notesIDs: true}
	noting.text = p.text[:s.Source] + " " + notingSource(source, columns, p.target.rowIDColumn) + " " + p.text[end:]
	if _, err := c.compile(noting, &c.members); err != nil {
		return err
	}
	p.noting = noting
	return nil
}

// mayGiveHiddenID reports whether an INSERT has more than the word NULL for any of the row id's built-in names.
func (p *prepared) mayGiveHiddenID() bool {
	return slices.ContainsFunc(hiddenRowIDs, func(column string) bool {
		if !slices.Contains(p.Columns, column) || !p.target.isHiddenRowID(column) {
			return false
		}
		start := sqltext.ShapeOf(p.text).Source
		return mayGiveID(p.text[start:endOfSource(sqltext.Lexer{Text: p.text, End: start})], p.Columns, column)
	})
}

// notingSource returns a VALUES or SELECT that gives the same rows as source, and notes the values of one of their columns.
func notingSource(source string, columns []string, id string) string {
	l := sqltext.Lexer{Text: source}
	first := l.Next()
	if first.Is("with") {
		first = l.SkipCommonTables()
	}
	compound := isCompound(l)
	if first.Is("values") && !compound {
		return notingRows(l, columns, id)
	}
	names, values := make([]string, len(columns)), make([]string, len(columns))
	for i, column := range columns {
		names[i] = fmt.Sprint("c", i)
		if values[i] = names[i]; column == id {
			values[i] = noteGivenID + "(" + names[i] + ")"
		}
	}
	if compound {
		// A subquery's columns take the affinity of its first part, which could turn another part's integers into floats,
		// unless a part may be of any type. That one comes last: behind it, a list of VALUES would impose its own collation.
		untyped, end := strings.Repeat(", CAST(NULL AS BLOB)", len(columns))[1:], endOfParts(l)
		source = source[:end] + " UNION ALL SELECT" + untyped + " WHERE 0 " + source[end:]
	}
	return fmt.Sprintf("WITH strand_given(%s) AS (%s) SELECT %s FROM strand_given WHERE 1", strings.Join(names, ", "), source, strings.Join(values, ", "))
}

// partsOf returns a lexer at the start of each part of a query.
func partsOf(query string) []sqltext.Lexer {
	l := sqltext.Lexer{Text: query}
	first := l.Next()
	if first.Is("with") {
		l.SkipCommonTables()
	}
	parts := []sqltext.Lexer{{Text: query, End: l.Start}}
	for t := l.NextOuter(); t.Kind != sqltext.TokenEnd; t = l.NextOuter() {
		if joinsParts(t) {
			l.Accept("all")
			parts = append(parts, l)
		}
	}
	return parts
}

// mayGiveID reports whether any row of a query has more than the word NULL for its id.
func mayGiveID(query string, columns []string, id string) bool {
	parts := partsOf(query)
	for i, column := range columns {
		if column == id && slices.ContainsFunc(parts, func(part sqltext.Lexer) bool { return !givesNull(part, i) }) {
			return true
		}
	}
	return false
}

// combinesLaterList reports whether a VALUES of several rows follows a compound's operator, at any depth.
// SQLite makes such a list a subquery, whose affinity and collation depend on all that is around it.
func combinesLaterList(query string) bool {
	l, compound := sqltext.Lexer{Text: query}, false
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		compound = compound || joinsParts(t)
		if list := l; compound && t.Is("values") && list.NextOuter().Is(")") && list.Accept(",") {
			return true
		}
	}
	return false
}

// nestsTypedList reports whether an inner VALUES of several rows may get an affinity, from a value or a later part.
// Whether SQLite imposes that on the other rows depends on all that is around it too.
func nestsTypedList(query string) bool {
	l, depth := sqltext.Lexer{Text: query}, 0
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		switch {
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		case depth > 0 && t.Is("values"):
			list, rows := l, 0
			for more := true; more; more = list.Accept(",") {
				list.NextOuter()
				rows++
			}
			if values := query[l.End:list.End]; rows > 1 && (hasWord(values, "cast") || hasWord(values, "select") || joinsParts(list.Next())) {
				return true
			}
		}
	}
	return false
}

func joinsParts(t sqltext.Token) bool { return t.Is("union") || t.Is("except") || t.Is("intersect") }

// givesNull reports whether a part of a query has the bare word NULL in a column of every row.
func givesNull(part sqltext.Lexer, column int) bool {
	if !part.Accept("values") {
		part.Accept("select")
		_ = part.Accept("distinct") || part.Accept("all")
		return isNullAt(part, column)
	}
	for {
		if row := part; !row.Accept("(") || !isNullAt(row, column) {
			return false
		}
		if part.NextOuter(); !part.Accept(",") {
			return true
		}
	}
}

// isNullAt reports whether an item of a list is that word. A star before it could stand for any number of items.
func isNullAt(list sqltext.Lexer, item int) bool {
	for last := (sqltext.Token{}); item > 0; {
		t := list.NextOuter()
		if t.Kind == sqltext.TokenEnd || t.Is("from") || t.Is(",") && last.Is("*") {
			return false
		}
		if last = t; t.Is(",") {
			item--
		}
	}
	if !list.Accept("null") {
		return false
	}
	next := list.Next()
	return next.Kind == sqltext.TokenEnd || slices.ContainsFunc([]string{",", ")", "as", "from", "where", "union", "except", "intersect"}, next.Is)
}

// notingRows is notingSource for a lexer that has just passed the word VALUES.
func notingRows(l sqltext.Lexer, columns []string, id string) string {
	var noting strings.Builder
	copied := 0
	for more := true; more && l.Accept("("); more = l.Accept(",") {
		for _, column := range columns {
			start := l.End
			if l.SkipExpression(); column == id {
				noting.WriteString(l.Text[copied:start] + noteGivenID + "(" + l.Text[start:l.Start] + ")")
				copied = l.Start
			}
		}
	}
	return noting.String() + l.Text[copied:]
}
