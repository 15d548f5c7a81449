package engine

import (
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// screen refuses, by its text, a statement that no member may run. It must come before SQLite sees the text,
// because some pragmas act as soon as they are prepared.
func screen(sql string, s *sqltext.Shape, restoring bool) error {
	first := sqltext.CutStatement(sql)
	l := sqltext.Lexer{Text: sql[first.Start:]}
	verb := l.Next()
	switch {
	case strings.IndexByte(sql, 0) >= 0:
		return failure.New(failure.SQL, "the statement contains a NUL byte: pass such values as arguments")
	case sqltext.Classify(sql[first.Next:]) != sqltext.Empty:
		return failure.New(failure.SQL, "expected one statement but found several: send them one by one, or as a batch")
	case verb.Is("begin"), verb.Is("commit"), verb.Is("end"), s.Kind == sqltext.Rollback:
		return sqltext.ErrNested()
	case verb.Is("vacuum"):
		return unsupported("VACUUM", "free pages are reused, and export writes a copy")
	case s.Explain && s.Pragma != "":
		return unsupported("EXPLAIN PRAGMA", "some pragmas act while they are explained")
	case s.Class == sqltext.ClassChange && raises(l):
		return errRaise()
	case s.Pragma != "" && s.StandIn() == "":
		if reason := forbidPragma(s.Pragma, s.HasValue); reason != nil {
			return reason
		}
	}
	if s.Action != "" || isInternal(s.Table) { // a dump writes definitions straight into sqlite_schema
		return screenDefinition(l, restoring)
	}
	return screenPrivateNames(l, false)
}

// screenDefinition is lenient with a definition that a strand has held, since the first release took time zones.
func screenDefinition(l sqltext.Lexer, held bool) error {
	if reason := screenTimeZones(l); reason != nil && !held {
		return reason
	}
	return screenPrivateNames(l, true)
}

func errRaise() error {
	return failure.New(failure.SQL, "RAISE() may only be used within a trigger: use require()")
}

// screenCompiled refuses what only shows once SQLite has compiled the statement. Capabilities were checked
// against its shape, so above all SQLite must have read the text in the same way.
func (p *prepared) screenCompiled(tail string) error {
	switch {
	case sqltext.Classify(tail) != sqltext.Empty,
		p.Class == sqltext.ClassChange && !p.sawTarget,
		p.Temporary && p.writesMain,
		p.Class == sqltext.ClassQuery && !p.readOnly && !p.Explain && p.Pragma == "":
		return unsupported("this statement", "what it changes can't be determined")
	case p.Class == sqltext.ClassChange && slices.ContainsFunc(p.writes, sqltext.IsStatistics):
		return unsupported("editing statistics in a trigger", "open connections wouldn't notice; use ANALYZE")
	}
	return nil
}
