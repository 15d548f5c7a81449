package engine

import (
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

// class groups statements by the authority that they need.
type class uint8

const (
	classQuery  class = iota // also savepoints, and whatever is malformed
	classChange              // INSERT, UPDATE or DELETE
	classSchema              // DDL, and the pragmas that migrations set
)

// shape is what a statement's text says about the authority that it needs. SQLite's authorizer can't say it:
// it doesn't report conflict clauses or column lists, and reports a cascade as if the member had written it.
type shape struct {
	class    class
	kind     Kind
	ending   ending // of one of a script's transactions
	explain  bool
	analyze  bool   // it changes statistics
	pragma   string // the name, if this is one
	value    string // of a pragma
	hasValue bool   // the authorizer can't tell an empty value from none

	definition

	// The rest describes a classChange.
	verb     caps.Verb
	table    string
	override string   // the conflict clause, if it can keep part of the work or erase rows
	upsert   bool     // ON CONFLICT DO ...
	columns  []string // of an INSERT; nil means all
	source   int      // where an INSERT's VALUES or SELECT starts
	copies   bool     // that is SELECT * FROM ...
	joins    bool     // UPDATE ... FROM
}

func shapeOf(sql string) shape {
	l := lexer{text: sql}
	l.skipSemicolons()
	s := shape{kind: Classify(sql), ending: endingOf(sql), explain: l.acceptExplain()}
	t := l.next()
	if t.is("with") {
		t = l.skipCommonTables()
	}
	switch {
	case t.is("insert"), t.is("replace"), t.is("update"), t.is("delete"):
		s.readChange(&l, t)
	case t.is("create"), t.is("drop"), t.is("alter"):
		s.class = classSchema
		s.read(&l, t)
	case t.is("reindex"), t.is("analyze"):
		s.class, s.analyze = classSchema, t.is("analyze")
	case t.is("pragma"):
		s.pragma, s.value, s.hasValue = l.pragma()
		if s.hasValue && pragmas[s.pragma] == pragmaSettable {
			s.class = classSchema
		}
	}
	if isStatistics(s.table) {
		s.class, s.analyze = classSchema, true
	}
	if s.explain {
		return shape{explain: true, pragma: s.pragma}
	}
	return s
}

// skipCommonTables returns the token after a WITH clause. Matching keywords won't do: a table may be named replace.
func (l *lexer) skipCommonTables() token {
	for depth, closed := 0, false; ; {
		t := l.next()
		if t.kind == tokenEnd || closed && !t.is(",") && !t.is("as") {
			return t
		}
		if t.is("(") {
			depth++
		} else if t.is(")") {
			depth--
		}
		closed = depth == 0 && t.is(")")
	}
}

func (s *shape) readChange(l *lexer, verb token) {
	s.class, s.verb = classChange, caps.Verb(verb.name())
	if verb.is("replace") {
		s.verb, s.override = caps.Insert, "REPLACE"
	} else if l.accept("or") {
		if t := l.next(); !t.is("abort") && !t.is("rollback") {
			s.override = "OR " + strings.ToUpper(t.text)
		}
	}
	_ = l.accept("into") || l.accept("from")
	if s.table = l.qualifiedName(); s.verb != caps.Insert {
		s.joins = s.verb == caps.Update && hasFrom(*l)
		return
	}
	if l.accept("as") {
		l.next()
	}
	for more := l.accept("("); more; more = l.accept(",") {
		s.columns = append(s.columns, l.next().name())
	}
	l.accept(")")
	s.source, s.copies = l.end, s.columns == nil && selectsAll(*l)
	// Both words are reserved, so in an INSERT they can only follow ON CONFLICT ... DO.
	for t := l.next(); t.kind != tokenEnd && !s.upsert; t = l.next() {
		s.upsert = t.is("update") || t.is("nothing")
	}
}

// screen refuses, by its text, a statement that no member may run. It must come before SQLite sees the text,
// because some pragmas act as soon as they are prepared.
func screen(sql string, s *shape, restoring bool) error {
	first := cutStatement(sql)
	l := lexer{text: sql[first.start:]}
	verb := l.next()
	switch {
	case strings.IndexByte(sql, 0) >= 0:
		return failure.New(failure.SQL, "the statement contains a NUL byte: pass such values as arguments")
	case Classify(sql[first.next:]) != Empty:
		return failure.New(failure.SQL, "expected one statement but found several: send them one by one, or as a batch")
	case verb.is("begin"), verb.is("commit"), verb.is("end"), s.kind == Rollback:
		return errNested()
	case verb.is("vacuum"):
		return unsupported("VACUUM", "free pages are reused, and export writes a copy")
	case s.explain && s.pragma != "":
		return unsupported("EXPLAIN PRAGMA", "some pragmas act while they are explained")
	case s.class == classChange && raises(l):
		return errRaise()
	case s.pragma != "" && s.standIn() == "":
		if reason := forbidPragma(s.pragma, s.hasValue); reason != nil {
			return reason
		}
	}
	if s.action != "" || isInternal(s.table) { // a dump writes definitions straight into sqlite_schema
		return screenDefinition(l, restoring)
	}
	return screenPrivateNames(l, false)
}

// screenDefinition is lenient with a definition that a strand has held, since the first release took time zones.
func screenDefinition(l lexer, held bool) error {
	if reason := screenTimeZones(l); reason != nil && !held {
		return reason
	}
	return screenPrivateNames(l, true)
}

func errRaise() error {
	return failure.New(failure.SQL, "RAISE() may only be used within a trigger: use require()")
}

func isStatistics(table string) bool { return strings.HasPrefix(table, "sqlite_stat") }

// screenCompiled refuses what only shows once SQLite has compiled the statement. Capabilities were checked
// against its shape, so above all SQLite must have read the text in the same way.
func (p *prepared) screenCompiled(tail string) error {
	switch {
	case Classify(tail) != Empty,
		p.class == classChange && !p.sawTarget,
		p.temporary && p.writesMain,
		p.class == classQuery && !p.readOnly && !p.explain && p.pragma == "":
		return unsupported("this statement", "what it changes can't be determined")
	case p.class == classChange && slices.ContainsFunc(p.writes, isStatistics):
		return unsupported("editing statistics in a trigger", "open connections wouldn't notice; use ANALYZE")
	}
	return nil
}
