package engine

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// The statements with which a Session puts its settings into force.
const (
	switchKeysOff     = "PRAGMA foreign_keys = OFF"
	switchKeysOn      = "PRAGMA foreign_keys = ON"
	switchLegacyAlter = "PRAGMA legacy_alter_table = ON"
)

// A script's transaction that ends in ROLLBACK becomes a savepoint. The engine follows undoPart with releasePart,
// since every write costs more for each savepoint that is left open.
const (
	beginPart   = "SAVEPOINT strand_script"
	undoPart    = "ROLLBACK TO strand_script"
	releasePart = "RELEASE strand_script"
)

// Session holds the settings that a SQLite connection keeps from one transaction to the next. The engine keeps none,
// so an interface that its users take for a connection keeps a Session, and starts each transaction that may write
// with the [Session.Prelude]. The zero value has the defaults.
type Session struct {
	foreignKeysOff   bool
	legacyAlterTable bool
}

// Set applies a statement that was sent outside any transaction, and reports whether it was a setting.
func (s *Session) Set(sql string) bool {
	if kind := Classify(sql); kind.SetsForeignKeys() {
		s.foreignKeysOff = kind == ForeignKeysOff
		return true
	}
	return s.Observe(sql)
}

// Observe is Set for a statement that runs inside a transaction. As in SQLite, only legacy_alter_table outlasts that.
func (s *Session) Observe(sql string) bool {
	name, value, _ := solePragma(sql)
	if name != "legacy_alter_table" || !isOn(value) && !isOff(value) {
		return false
	}
	s.legacyAlterTable = isOn(value)
	return true
}

// Prelude returns the statements that put the settings into force in a new transaction.
func (s *Session) Prelude() (statements []string) {
	if s.foreignKeysOff {
		statements = append(statements, switchKeysOff)
	}
	if s.legacyAlterTable {
		statements = append(statements, switchLegacyAlter)
	}
	return statements
}

// Answer returns a query that stands in for a pragma that reads a changed setting, and any other statement unchanged.
// It serves transactions that only read, and so have no prelude.
func (s *Session) Answer(sql string) string {
	if *s == (Session{}) {
		return sql
	}
	switch name, _, hasValue := solePragma(sql); {
	case name == "foreign_keys" && !hasValue && s.foreignKeysOff:
		return "SELECT 0 AS foreign_keys"
	case name == "legacy_alter_table" && !hasValue && s.legacyAlterTable:
		return "SELECT 1 AS legacy_alter_table"
	}
	return sql
}

// solePragma returns no name unless sql is one pragma and nothing more.
func solePragma(sql string) (name, value string, hasValue bool) {
	l := lexer{text: sql}
	if l.skipSemicolons(); !l.accept("pragma") {
		return "", "", false
	}
	name, value, hasValue = l.pragma()
	if l.skipSemicolons(); l.next().kind != tokenEnd {
		return "", "", false
	}
	return name, value, hasValue
}

// Absorb applies a script that only changes settings and tunes the connection, and so has nothing to run.
// It reports false, and changes nothing, for any other.
func (s *Session) Absorb(script []string) bool {
	after, sets := *s, false
	for _, sql := range script {
		if after.Set(sql) {
			sets = true
		} else if name, _, _ := solePragma(sql); !isTuning(name) {
			return false
		}
	}
	*s = after
	return sets
}

// Flatten turns a script of any number of transactions into the statements of one that has the same effect.
// They keep their numbers, by which errors name them, and the last is the one whose result the caller wants.
// The session takes on the script's settings, so the caller must ask for its prelude first.
//
// whole is false if the script's transactions don't pair up. The statement at fault is then left for the engine to refuse.
func (s *Session) Flatten(script []string) (flat []string, whole bool) {
	f := flattener{session: s, script: script, flat: slices.Clone(script), opener: -1, whole: true}
	end := min(len(script), 1)
	for i, sql := range script {
		kind := Classify(sql)
		if f.take(i, kind); f.flat[i] == sql && kind != ForeignKeysOn || kind == Rollback {
			end = i + 1
		}
	}
	return f.flat[:end], f.whole && f.opener < 0
}

// flattener follows a script's transactions as SQLite would.
type flattener struct {
	session      *Session
	script, flat []string
	whole        bool

	opener      int      // the BEGIN or SAVEPOINT that began the open transaction, or -1
	savepoints  []string // the names of those that are open
	switchedOff bool     // foreign keys, for the open transaction alone
}

func (f *flattener) take(i int, kind Kind) {
	open := f.opener >= 0
	switch {
	case kind.IsBegin() && !open:
		f.opener = i
	case kind == Savepoint:
		f.takeSavepoint(i)
	case (kind == Commit || kind == Rollback) && open:
		f.end(i, kind)
	case kind.IsBegin(), kind == Commit, kind == Rollback:
		f.whole = false
	case !open:
		f.session.Set(f.script[i])
	case kind == ForeignKeysOn:
		f.flat[i] = "-- " + switchKeysOn // SQLite ignores it here, and generated migrations rely on that
	case kind == ForeignKeysOff:
		f.switchedOff = !f.session.foreignKeysOff
	default:
		f.session.Observe(f.script[i])
	}
}

func (f *flattener) takeSavepoint(i int) {
	verb, name := savepointOf(f.script[i])
	if verb == "savepoint" {
		if f.savepoints = append(f.savepoints, name); f.opener < 0 {
			f.opener = i
		}
		return
	}
	for at, open := range slices.Backward(f.savepoints) {
		if open != name {
			continue
		}
		if verb == "rollback" {
			at++
		}
		if f.savepoints = f.savepoints[:at]; at == 0 && Classify(f.script[f.opener]) == Savepoint {
			f.opener, f.switchedOff = -1, false
		}
		return
	}
}

// end replaces the COMMIT or ROLLBACK at i, and the BEGIN that goes with it.
func (f *flattener) end(i int, kind Kind) {
	begin, opener := Classify(f.script[f.opener]), &f.flat[f.opener]
	switch {
	case begin == BeginReadOnly && slices.ContainsFunc(f.script[f.opener:i], Writes):
		f.whole = false
	case kind == Rollback:
		if f.flat[i] = undoPart; begin == Savepoint {
			f.flat[i] = "ROLLBACK TO " + sqlite3.QuoteIdentifier(f.savepoints[0])
		} else {
			*opener = beginPart
		}
	default:
		if begin != Savepoint {
			*opener = "-- BEGIN"
		}
		if f.flat[i] = "-- COMMIT"; f.switchedOff {
			f.flat[i] = switchKeysOn
		} else if len(f.savepoints) > 0 {
			f.flat[i] = "RELEASE " + sqlite3.QuoteIdentifier(f.savepoints[0])
		}
	}
	f.opener, f.savepoints, f.switchedOff = -1, nil, false
}

// savepointOf reads a statement of the kind Savepoint. The verb is savepoint, release or rollback.
func savepointOf(sql string) (verb, name string) {
	l := lexer{text: sql}
	l.skipSemicolons()
	verb = l.next().name()
	for t := l.next(); t.kind != tokenEnd && !t.is(";"); t = l.next() {
		name = t.name()
	}
	return verb, name
}

// LeavesState reports whether a statement leaves something on a SQLite connection that the statements after it may
// need, and that here lasts only as long as its transaction.
func LeavesState(sql string) bool {
	var s Session
	return s.Set(sql) && s != Session{} || shapeOf(sql).createsTemporary()
}

// checkPurpose refuses a transaction that only leaves state for later ones. Succeeding would let its caller believe,
// for one, that the next DROP TABLE runs no cascades.
func checkPurpose(statements []Statement) error {
	var inVain error
	for i, s := range statements {
		name, _, _ := solePragma(s.SQL)
		switch {
		case name == "" && !hasPrefix(s.SQL[spaceLen(s.SQL):], "create") && Classify(s.SQL) != Empty:
			return nil
		case LeavesState(s.SQL):
			inVain = atStatement(failure.New(failure.SQL, "%s would last for one transaction only: send it together with the statements that need it",
				shorten(s.SQL, 100)), i+1)
		case Writes(s.SQL):
			return nil
		}
	}
	return inVain
}
