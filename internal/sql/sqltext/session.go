package sqltext

// The statements with which a Session puts its settings into force.
const (
	switchKeysOff     = "PRAGMA foreign_keys = OFF"
	switchKeysOn      = "PRAGMA foreign_keys = ON"
	switchLegacyAlter = "PRAGMA legacy_alter_table = ON"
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
	name, value, _ := SolePragma(sql)
	if name != "legacy_alter_table" || !IsOn(value) && !isOff(value) {
		return false
	}
	s.legacyAlterTable = IsOn(value)
	return true
}

// Within keeps only the changed settings that another session has too.
func (s *Session) Within(other Session) Session {
	return Session{s.foreignKeysOff && other.foreignKeysOff, s.legacyAlterTable && other.legacyAlterTable}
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
	switch name, _, hasValue := SolePragma(sql); {
	case name == "foreign_keys" && !hasValue && s.foreignKeysOff:
		return "SELECT 0 AS foreign_keys"
	case name == "legacy_alter_table" && !hasValue && s.legacyAlterTable:
		return "SELECT 1 AS legacy_alter_table"
	}
	return sql
}

// SolePragma returns no name unless sql is one pragma and nothing more.
func SolePragma(sql string) (name, value string, hasValue bool) {
	l := Lexer{Text: sql}
	if l.SkipSemicolons(); !l.Accept("pragma") {
		return "", "", false
	}
	name, value, hasValue = l.pragma()
	if l.SkipSemicolons(); l.Next().Kind != TokenEnd {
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
		} else if !OnlyTunes(sql) {
			return false
		}
	}
	*s = after
	return sets
}

// OnlyTunes reports whether a statement is a pragma that no setting bears on, and that changes nothing.
func OnlyTunes(sql string) bool {
	name, _, _ := SolePragma(sql)
	return isTuning(name)
}

// LeavesState reports whether a statement leaves something on a SQLite connection that the statements after it may
// need, and that here lasts only as long as its transaction.
func LeavesState(sql string) bool {
	var s Session
	return s.Set(sql) && s != Session{} || ShapeOf(sql).createsTemporary()
}
