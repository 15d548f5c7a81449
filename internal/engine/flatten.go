package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

// A script's transactions become parts of one. A part that must be undone, or that ends with savepoints open,
// is a savepoint itself. The engine follows undoPart with releasePart, since every write costs more for each savepoint that is left open.
const (
	partName    = "strand_script"
	beginPart   = "SAVEPOINT " + partName
	undoPart    = "ROLLBACK TO " + partName
	releasePart = "RELEASE " + partName
	commitPart  = "-- COMMIT"
)

// Any other statement that ends a part says so in a comment before it.
const (
	markEnd       = "/* strand: a transaction ends */ "
	markEndKeysOn = "/* strand: a transaction ends, and foreign keys are on again */ "
)

// ending says whether a statement ends one of a script's transactions.
type ending uint8

const (
	goesOn ending = iota
	ends
	endsWithKeysOn
)

func endingOf(sql string) ending {
	switch {
	case sql == commitPart, sql == undoPart, strings.HasPrefix(sql, markEnd):
		return ends
	case strings.HasPrefix(sql, markEndKeysOn):
		return endsWithKeysOn
	}
	return goesOn
}

// endPart does what SQLite does at the end of a transaction, short of committing.
func (c *conn) endPart(p *prepared) error {
	if strings.TrimPrefix(p.sql, markEndKeysOn) == undoPart {
		if err := c.exec(releasePart); err != nil {
			return err
		}
	}
	if unresolved, _, err := c.db.Status(sqlite3.DBSTATUS_DEFERRED_FKS, false); err != nil {
		return c.world.explain(err)
	} else if unresolved != 0 {
		return errForeignKey("a deferred key still refers to a missing row as its transaction ends")
	}
	if c.deferring {
		if err := c.exec("PRAGMA defer_foreign_keys = OFF"); err != nil {
			return err
		}
		c.deferring = false
	}
	if p.ending == endsWithKeysOn && !c.keysStayOff {
		return c.setForeignKeys(true)
	}
	return nil
}

// Flattened turns a script of any number of transactions into the statements of one that has the same effect.
// They keep their numbers, by which errors name them, and the last is the one whose result the caller wants.
// The session takes on the script's settings, so the caller must ask for its prelude first.
//
// It fails, and names the statement at fault, if the script's transactions don't pair up.
func (s *Session) Flattened(script []string) ([]string, error) {
	f := flattener{session: s, script: script, flat: slices.Clone(script), opener: -1}
	end := min(len(script), 1)
	for i, sql := range script {
		kind := Classify(sql)
		if err := f.take(i, kind); err != nil {
			return nil, atStatement(err, i+1)
		}
		if kind != Commit && kind != ForeignKeysOn {
			end = i + 1
		}
	}
	if f.opener >= 0 {
		return nil, atStatement(failure.New(failure.SQL, "%s starts a transaction that never ends, so nothing was run: "+
			"send it together with its COMMIT or RELEASE, or use the client's own transactions", shorten(script[f.opener], 100)), f.opener+1)
	}
	// A script that has no transaction of its own is one. In any other, as in SQLite, so is each statement outside them.
	for _, i := range f.alone {
		if f.hasOwn && i < end-1 {
			f.flat[i] = markEnd + script[i]
		}
	}
	return f.flat[:end], nil
}

// FirstTransaction counts the statements from a BEGIN or SAVEPOINT to the end of its transaction. Any other statement stands alone.
func FirstTransaction(script []string) (n int, ended bool) {
	f := flattener{session: new(Session), script: script, flat: slices.Clone(script), opener: -1}
	for i, sql := range script {
		kind := Classify(sql)
		_ = f.take(i, kind) // running it reports what is wrong
		if f.opener < 0 || kind == Commit {
			return i + 1, true
		}
	}
	return len(script), false
}

// flattener follows a script's transactions as SQLite would.
type flattener struct {
	session      *Session
	script, flat []string

	hasOwn    bool  // transactions
	alone     []int // the statements outside them, at whose end something may be due
	deferring bool  // defer_foreign_keys was set outside them, and waits for the next statement

	opener      int      // the BEGIN or SAVEPOINT that began the open transaction, or -1
	savepoints  []string // the names of those that are open
	toOpener    []int    // the ROLLBACK TOs that went back to the opener
	switchedOff bool     // foreign keys, for the open transaction alone
}

func (f *flattener) take(i int, kind Kind) error {
	open := f.opener >= 0
	switch {
	case kind.IsBegin() && open:
		return errNested()
	case kind.IsBegin():
		f.open(i)
	case kind == Savepoint:
		return f.takeSavepoint(i)
	case (kind == Commit || kind == Rollback) && open:
		return f.end(i, kind)
	case kind == Commit, kind == Rollback:
		return failure.New(failure.SQL, "%s ends no transaction: send it together with its BEGIN, or use the client's own transactions", shorten(f.script[i], 100))
	case !open:
		f.takeAlone(i)
	case kind == ForeignKeysOn:
		f.flat[i] = "-- " + switchKeysOn // SQLite ignores it here, and generated migrations rely on that
	case kind == ForeignKeysOff:
		f.switchedOff = !f.session.foreignKeysOff
	default:
		f.session.Observe(f.script[i])
	}
	return nil
}

func (f *flattener) open(i int) {
	f.opener, f.hasOwn, f.deferring, f.savepoints, f.toOpener, f.switchedOff = i, true, false, nil, nil, false
}

func (f *flattener) takeAlone(i int) {
	sql := f.script[i]
	switch name, value, hasValue := solePragma(sql); {
	case f.session.Set(sql):
	case name == "defer_foreign_keys":
		f.deferring = hasValue && !isOff(value) || !hasValue && f.deferring
	case f.deferring && !isTuning(name), Writes(sql):
		f.alone, f.deferring = append(f.alone, i), false
	}
}

func (f *flattener) takeSavepoint(i int) error {
	verb, name := savepointOf(f.script[i])
	if name == partName {
		return errSystem(name)
	}
	if verb == "savepoint" {
		if f.opener < 0 {
			f.open(i)
		}
		f.savepoints = append(f.savepoints, name)
		return nil
	}
	for at, open := range slices.Backward(f.savepoints) {
		if open != name {
			continue
		}
		isOpener := at == 0 && Classify(f.script[f.opener]) == Savepoint
		switch {
		case verb == "rollback":
			if f.savepoints = f.savepoints[:at+1]; isOpener {
				f.toOpener = append(f.toOpener, i)
			}
		case isOpener:
			f.close(i, f.script[i])
		default:
			f.savepoints = f.savepoints[:at]
		}
		return nil
	}
	return nil // SQLite refuses it
}

// end replaces the COMMIT or ROLLBACK at i, and the statement that began its transaction.
func (f *flattener) end(i int, kind Kind) error {
	if Classify(f.script[f.opener]) == BeginReadOnly && slices.ContainsFunc(f.script[f.opener:i], Writes) {
		return failure.New(failure.SQL, "the transaction that ends here is read-only, but has a statement that writes")
	}
	if kind == Commit && len(f.savepoints) == 0 {
		f.flat[f.opener] = "-- BEGIN"
		f.close(i, commitPart)
		return nil
	}
	// The script's own names won't do, since an inner savepoint may have the same.
	f.flat[f.opener] = beginPart
	for _, back := range f.toOpener {
		f.flat[back] = "ROLLBACK TO SAVEPOINT " + partName // which is not undoPart, and so stays open
	}
	if kind == Rollback {
		f.close(i, undoPart)
	} else {
		f.close(i, releasePart)
	}
	return nil
}

// close makes sql the statement at i, which ends the open transaction.
func (f *flattener) close(i int, sql string) {
	switch {
	case f.switchedOff && sql == commitPart:
		sql = markEnd + switchKeysOn
	case f.switchedOff:
		sql = markEndKeysOn + sql
	case endingOf(sql) == goesOn:
		sql = markEnd + sql
	}
	f.flat[i], f.opener, f.savepoints = sql, -1, nil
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
