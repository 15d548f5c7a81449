package sqltext

import (
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
)

// ErrNested refuses a statement that would begin or end a transaction inside one.
func ErrNested() *failure.Error {
	return failure.New(failure.SQL, "BEGIN, COMMIT and ROLLBACK can't be used inside a transaction: use SAVEPOINT")
}

// ErrSystem refuses the use of a name that belongs to the system.
func ErrSystem(name string) *failure.Error {
	return failure.New(failure.Forbidden, "%s: names that start with %s belong to the system, and are read-only", name, SystemPrefix)
}

// A script's transactions become parts of one. A part that must be undone, or that ends with savepoints open,
// is a savepoint itself. The engine follows undoPart with releasePart, since every write costs more for each savepoint that is left open.
const (
	PartName    = "strand_script"
	BeginPart   = "SAVEPOINT " + PartName
	UndoPart    = "ROLLBACK TO " + PartName
	ReleasePart = "RELEASE " + PartName
	CommitPart  = "-- COMMIT"
	KeepPart    = markEnd + ReleasePart
)

// Any other statement that ends a part says so in a comment before it.
const (
	markEnd       = "/* strand: a transaction ends */ "
	MarkEndKeysOn = "/* strand: a transaction ends, and foreign keys are on again */ "
)

// ending says whether a statement ends one of a script's transactions.
type ending uint8

// The endings.
const (
	GoesOn ending = iota
	Ends
	EndsWithKeysOn
)

func endingOf(sql string) ending {
	switch {
	case sql == CommitPart, sql == UndoPart, strings.HasPrefix(sql, markEnd):
		return Ends
	case strings.HasPrefix(sql, MarkEndKeysOn):
		return EndsWithKeysOn
	}
	return GoesOn
}

// Flattened turns a script of any number of transactions into the statements of one that has the same effect.
// They keep their numbers, by which errors name them, and the last is the one whose result the caller wants.
// The session takes on the script's settings, so the caller must ask for its prelude first.
//
// It fails, and names the statement at fault, if the script's transactions don't pair up.
func (s *Session) Flattened(script []string) ([]string, error) {
	f, end, err := s.flatten(script)
	if err != nil {
		return nil, err
	}
	return f.Flat[:end], nil
}

// UndoesAll reports whether a flattened script rolls a transaction back, and writes nothing outside such transactions.
func UndoesAll(flat []string) bool {
	if !slices.Contains(flat, BeginPart) {
		return false
	}
	var undoes, wrote, wroteBefore bool
	for _, sql := range flat {
		switch sql = strings.TrimPrefix(sql, MarkEndKeysOn); {
		case sql == BeginPart:
			wroteBefore = wrote
		case sql == UndoPart:
			undoes, wrote = true, wroteBefore
		case !wrote:
			wrote = Writes(sql) && !new(Session).Set(sql)
		}
	}
	return undoes && !wrote
}

// FlattenedInFull is Flattened for a script that others may follow, and so drops nothing from its end.
// inside says, for each statement, whether it comes while one of the script's transactions is open.
func (s *Session) FlattenedInFull(script []string) (flat []string, inside []bool, _ error) {
	f, _, err := s.flatten(script)
	return f.Flat, f.inside, err
}

// flatten also counts the statements that matter if nothing follows the script.
func (s *Session) flatten(script []string) (f Flattener, end int, _ error) {
	f = Flattener{Session: s, Script: script, Flat: slices.Clone(script), Opener: -1, inside: make([]bool, len(script))}
	end = min(len(script), 1)
	for i, sql := range script {
		kind := Classify(sql)
		f.inside[i] = f.Opener >= 0
		if err := f.Take(i, kind); err != nil {
			return f, 0, failure.AtStatement(err, i+1)
		}
		if kind != Commit && kind != ForeignKeysOn {
			end = i + 1
		}
	}
	if f.Opener >= 0 {
		return f, 0, failure.AtStatement(failure.New(failure.SQL, "%s starts a transaction that never ends, so nothing was run: "+
			"send it together with its COMMIT or RELEASE, or use the client's own transactions", failure.Shorten(script[f.Opener], 100)), f.Opener+1)
	}
	// A script that has no transaction of its own is one. In any other, as in SQLite, so is each statement outside them.
	for _, i := range f.alone {
		if f.hasOwn && i < end-1 {
			f.Flat[i] = markEnd + script[i]
		}
	}
	return f, end, nil
}

// Flattener follows a script's transactions as SQLite would.
type Flattener struct {
	Session      *Session
	Script, Flat []string

	inside    []bool // see FlattenedInFull
	hasOwn    bool   // transactions
	alone     []int  // the statements outside them, at whose end something may be due
	deferring bool   // defer_foreign_keys was set outside them, and waits for the next statement

	Opener      int      // the BEGIN or SAVEPOINT that began the open transaction, or -1
	savepoints  []string // the names of those that are open
	toOpener    []int    // the ROLLBACK TOs that went back to the opener
	switchedOff bool     // foreign keys, for the open transaction alone
}

func (f *Flattener) Take(i int, kind Kind) error {
	open := f.Opener >= 0
	switch {
	case kind.IsBegin() && open:
		return ErrNested()
	case kind.IsBegin():
		f.open(i)
	case kind == Savepoint:
		return f.takeSavepoint(i)
	case (kind == Commit || kind == Rollback) && open:
		return f.end(i, kind)
	case kind == Commit, kind == Rollback:
		return failure.New(failure.SQL, "%s ends no transaction: send it together with its BEGIN, or use the client's own transactions", failure.Shorten(f.Script[i], 100))
	case !open:
		f.takeAlone(i)
	case kind == ForeignKeysOn:
		f.Flat[i] = "-- " + switchKeysOn // SQLite ignores it here, and generated migrations rely on that
	case kind == ForeignKeysOff:
		f.switchedOff = !f.Session.foreignKeysOff
	default:
		f.Session.Observe(f.Script[i])
	}
	return nil
}

func (f *Flattener) open(i int) {
	f.Opener, f.hasOwn, f.deferring, f.savepoints, f.toOpener, f.switchedOff = i, true, false, nil, nil, false
}

func (f *Flattener) takeAlone(i int) {
	sql := f.Script[i]
	switch name, value, hasValue := SolePragma(sql); {
	case f.Session.Set(sql):
	case name == "defer_foreign_keys":
		f.deferring = hasValue && !isOff(value) || !hasValue && f.deferring
	case f.deferring && !isTuning(name), Writes(sql):
		f.alone, f.deferring = append(f.alone, i), false
	}
}

func (f *Flattener) takeSavepoint(i int) error {
	verb, name := SavepointOf(f.Script[i])
	if name == PartName {
		return ErrSystem(name)
	}
	if verb == "savepoint" {
		if f.Opener < 0 {
			f.open(i)
		}
		f.savepoints = append(f.savepoints, name)
		return nil
	}
	for at, open := range slices.Backward(f.savepoints) {
		if open != name {
			continue
		}
		isOpener := at == 0 && Classify(f.Script[f.Opener]) == Savepoint
		switch {
		case verb == "rollback":
			if f.savepoints = f.savepoints[:at+1]; isOpener {
				f.toOpener = append(f.toOpener, i)
			}
		case isOpener:
			f.close(i, f.Script[i])
		default:
			f.savepoints = f.savepoints[:at]
		}
		return nil
	}
	return nil // SQLite refuses it
}

// end replaces the COMMIT or ROLLBACK at i, and the statement that began its transaction.
func (f *Flattener) end(i int, kind Kind) error {
	if Classify(f.Script[f.Opener]) == BeginReadOnly && slices.ContainsFunc(f.Script[f.Opener:i], Writes) {
		return failure.New(failure.SQL, "the transaction that ends here is read-only, but has a statement that writes")
	}
	if kind == Commit && len(f.savepoints) == 0 {
		f.Flat[f.Opener] = "-- BEGIN"
		f.close(i, CommitPart)
		return nil
	}
	// The script's own names won't do, since an inner savepoint may have the same.
	f.Flat[f.Opener] = BeginPart
	for _, back := range f.toOpener {
		f.Flat[back] = "ROLLBACK TO SAVEPOINT " + PartName // which is not undoPart, and so stays open
	}
	if kind == Rollback {
		f.close(i, UndoPart)
	} else {
		f.close(i, ReleasePart)
	}
	return nil
}

// close makes sql the statement at i, which ends the open transaction.
func (f *Flattener) close(i int, sql string) {
	switch {
	case f.switchedOff && sql == CommitPart:
		sql = markEnd + switchKeysOn
	case f.switchedOff:
		sql = MarkEndKeysOn + sql
	case endingOf(sql) == GoesOn:
		sql = markEnd + sql
	}
	f.Flat[i], f.Opener, f.savepoints = sql, -1, nil
}

// SavepointOf reads a statement of the kind Savepoint. The verb is savepoint, release or rollback.
func SavepointOf(sql string) (verb, name string) {
	l := Lexer{Text: sql}
	l.SkipSemicolons()
	verb = l.Next().Name()
	for t := l.Next(); t.Kind != TokenEnd && !t.Is(";"); t = l.Next() {
		name = t.Name()
	}
	return verb, name
}
