package engine

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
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
	s := shapeOf(p.text)
	l := lexer{text: p.text, end: s.source}
	if ahead := l; p.noting != nil || p.givesNoID || ahead.accept("default") {
		return nil
	}
	columns := p.columns
	if columns == nil {
		stored, err := c.query(pragmaOn("table_info", p.table)) // which leaves out generated columns
		if err != nil {
			return err
		}
		for _, column := range stored {
			columns = append(columns, caps.Fold(text(column[1])))
		}
	}
	end := endOfSource(l)
	source := p.text[s.source:end]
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
	noting := &prepared{shape: p.shape, sql: p.sql}
	noting.text = p.text[:s.source] + " " + notingSource(source, columns, p.target.rowIDColumn) + " " + p.text[end:]
	if _, err := c.compile(noting, &c.members); err != nil {
		return err
	}
	p.noting = noting
	return nil
}

// notingSource returns a VALUES or SELECT that gives the same rows as source, and notes the values of one of their columns.
func notingSource(source string, columns []string, id string) string {
	l := lexer{text: source}
	first := l.next()
	if first.is("with") {
		first = l.skipCommonTables()
	}
	compound := isCompound(l)
	if first.is("values") && !compound {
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
func partsOf(query string) []lexer {
	l := lexer{text: query}
	first := l.next()
	if first.is("with") {
		l.skipCommonTables()
	}
	parts := []lexer{{text: query, end: l.start}}
	for t := l.nextOuter(); t.kind != tokenEnd; t = l.nextOuter() {
		if joinsParts(t) {
			l.accept("all")
			parts = append(parts, l)
		}
	}
	return parts
}

// mayGiveID reports whether any row of a query has more than the word NULL for its id.
func mayGiveID(query string, columns []string, id string) bool {
	parts := partsOf(query)
	for i, column := range columns {
		if column == id && slices.ContainsFunc(parts, func(part lexer) bool { return !givesNull(part, i) }) {
			return true
		}
	}
	return false
}

// combinesLaterList reports whether a VALUES of several rows follows a compound's operator, at any depth.
// SQLite makes such a list a subquery, whose affinity and collation depend on all that is around it.
func combinesLaterList(query string) bool {
	l, compound := lexer{text: query}, false
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		compound = compound || joinsParts(t)
		if list := l; compound && t.is("values") && list.nextOuter().is(")") && list.accept(",") {
			return true
		}
	}
	return false
}

// nestsTypedList reports whether an inner VALUES of several rows may get an affinity, from a value or a later part.
// Whether SQLite imposes that on the other rows depends on all that is around it too.
func nestsTypedList(query string) bool {
	l, depth := lexer{text: query}, 0
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		switch {
		case t.is("("):
			depth++
		case t.is(")"):
			depth--
		case depth > 0 && t.is("values"):
			list, rows := l, 0
			for more := true; more; more = list.accept(",") {
				list.nextOuter()
				rows++
			}
			if values := query[l.end:list.end]; rows > 1 && (hasWord(values, "cast") || hasWord(values, "select") || joinsParts(list.next())) {
				return true
			}
		}
	}
	return false
}

func joinsParts(t token) bool { return t.is("union") || t.is("except") || t.is("intersect") }

// givesNull reports whether a part of a query has the bare word NULL in a column of every row.
func givesNull(part lexer, column int) bool {
	if !part.accept("values") {
		part.accept("select")
		_ = part.accept("distinct") || part.accept("all")
		return isNullAt(part, column)
	}
	for {
		if row := part; !row.accept("(") || !isNullAt(row, column) {
			return false
		}
		if part.nextOuter(); !part.accept(",") {
			return true
		}
	}
}

// isNullAt reports whether an item of a list is that word. A star before it could stand for any number of items.
func isNullAt(list lexer, item int) bool {
	for last := (token{}); item > 0; {
		t := list.nextOuter()
		if t.kind == tokenEnd || t.is("from") || t.is(",") && last.is("*") {
			return false
		}
		if last = t; t.is(",") {
			item--
		}
	}
	if !list.accept("null") {
		return false
	}
	next := list.next()
	return next.kind == tokenEnd || slices.ContainsFunc([]string{",", ")", "as", "from", "where", "union", "except", "intersect"}, next.is)
}

// notingRows is notingSource for a lexer that has just passed the word VALUES.
func notingRows(l lexer, columns []string, id string) string {
	var noting strings.Builder
	copied := 0
	for more := true; more && l.accept("("); more = l.accept(",") {
		for _, column := range columns {
			start := l.end
			if l.skipExpression(); column == id {
				noting.WriteString(l.text[copied:start] + noteGivenID + "(" + l.text[start:l.start] + ")")
				copied = l.start
			}
		}
	}
	return noting.String() + l.text[copied:]
}
