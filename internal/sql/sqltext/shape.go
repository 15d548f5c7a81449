package sqltext

import (
	"strings"

	"github.com/strandline/strandline/internal/sql/caps"
)

func (s *Shape) Replaces() bool { return strings.HasSuffix(s.Override, "REPLACE") }

// Optimizes reports whether the statement is PRAGMA optimize. It counts as a query, since it writes only where it can.
func (s *Shape) Optimizes() bool { return s.Pragma == "optimize" && !s.Explain }

// class groups statements by the authority that they need.
type class uint8

// The classes.
const (
	ClassQuery  class = iota // also savepoints, and whatever is malformed
	ClassChange              // INSERT, UPDATE or DELETE
	ClassSchema              // DDL, and the pragmas that migrations set
)

// Shape is what a statement's text says about the authority that it needs. SQLite's authorizer can't say it:
// it doesn't report conflict clauses or column lists, and reports a cascade as if the member had written it.
type Shape struct {
	Class    class
	Kind     Kind
	Ending   ending // of one of a script's transactions
	Explain  bool
	Analyze  bool   // it changes statistics
	Pragma   string // the name, if this is one
	Value    string // of a pragma
	HasValue bool   // the authorizer can't tell an empty value from none

	Definition

	// The rest describes a classChange.
	Verb     caps.Verb
	Table    string
	Override string   // the conflict clause, if it can keep part of the work or erase rows
	Upsert   bool     // ON CONFLICT DO ...
	Columns  []string // of an INSERT; nil means all
	Source   int      // where an INSERT's VALUES or SELECT starts
	Copies   bool     // that is SELECT * FROM ...
	Joins    bool     // UPDATE ... FROM
}

// ShapeOf reads one statement's shape.
func ShapeOf(sql string) Shape {
	l := Lexer{Text: sql}
	l.SkipSemicolons()
	s := Shape{Kind: Classify(sql), Ending: endingOf(sql), Explain: l.AcceptExplain()}
	t := l.Next()
	if t.Is("with") {
		t = l.SkipCommonTables()
	}
	switch {
	case t.Is("insert"), t.Is("replace"), t.Is("update"), t.Is("delete"):
		s.readChange(&l, t)
	case t.Is("create"), t.Is("drop"), t.Is("alter"):
		s.Class = ClassSchema
		s.read(&l, t)
	case t.Is("reindex"), t.Is("analyze"):
		s.Class, s.Analyze = ClassSchema, t.Is("analyze")
	case t.Is("pragma"):
		s.Pragma, s.Value, s.HasValue = l.pragma()
		if s.HasValue && Pragmas[s.Pragma] == PragmaSettable {
			s.Class = ClassSchema
		}
	}
	if IsStatistics(s.Table) {
		s.Class, s.Analyze = ClassSchema, true
	}
	if s.Explain {
		return Shape{Explain: true, Pragma: s.Pragma}
	}
	return s
}

// SkipCommonTables returns the token after a WITH clause. Matching keywords won't do: a table may be named replace.
func (l *Lexer) SkipCommonTables() Token {
	for depth, closed := 0, false; ; {
		t := l.Next()
		if t.Kind == TokenEnd || closed && !t.Is(",") && !t.Is("as") {
			return t
		}
		if t.Is("(") {
			depth++
		} else if t.Is(")") {
			depth--
		}
		closed = depth == 0 && t.Is(")")
	}
}

func (s *Shape) readChange(l *Lexer, verb Token) {
	s.Class, s.Verb = ClassChange, caps.Verb(verb.Name())
	if verb.Is("replace") {
		s.Verb, s.Override = caps.Insert, "REPLACE"
	} else if l.Accept("or") {
		if t := l.Next(); !t.Is("abort") && !t.Is("rollback") {
			s.Override = "OR " + strings.ToUpper(t.Text)
		}
	}
	_ = l.Accept("into") || l.Accept("from")
	if s.Table = l.QualifiedName(); s.Verb != caps.Insert {
		s.Joins = s.Verb == caps.Update && hasFrom(*l)
		return
	}
	if l.Accept("as") {
		l.Next()
	}
	for more := l.Accept("("); more; more = l.Accept(",") {
		s.Columns = append(s.Columns, l.Next().Name())
	}
	l.Accept(")")
	s.Source, s.Copies = l.End, s.Columns == nil && selectsAll(*l)
	// Both words are reserved, so in an INSERT they can only follow ON CONFLICT ... DO.
	for t := l.Next(); t.Kind != TokenEnd && !s.Upsert; t = l.Next() {
		s.Upsert = t.Is("update") || t.Is("nothing")
	}
}

// IsStatistics reports whether ANALYZE writes a table.
func IsStatistics(table string) bool { return strings.HasPrefix(table, "sqlite_stat") }
