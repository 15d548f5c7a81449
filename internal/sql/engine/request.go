package engine

import (
	"cmp"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// request runs a [programs.Request] inside one SQLite transaction. Each of the request's own transactions, and each
// statement outside them, is a part: a savepoint that is kept or undone by itself.
type request struct {
	c     *conn
	r     *programs.Reader
	known []setback
	// setback is set if this run must be thrown away.
	setback *setback

	fates []programs.Fate // of the actions so far
	step  int             // the number of the step in hand

	// open says that the client takes a transaction to be open. While broken is set, its statements fail, up to its COMMIT
	// or ROLLBACK. Between actions, a part is in progress exactly if open is set and broken is not.
	open   bool
	broken error
	// keysWereOff is the setting that returns when the open transaction ends.
	keysWereOff bool

	// wrote says that the part or script in progress has written, and kept that a finished one has.
	wrote, kept bool
	// firstErr is that of the first action to fail.
	firstErr error
}

// Errors in the order of a connection's statements.
var (
	ErrAlreadyBegun  = failure.New(failure.SQL, "cannot start a transaction within a transaction")
	ErrNotBegun      = failure.New(failure.SQL, "cannot commit - no transaction is active")
	ErrLoneSavepoint = failure.New(failure.SQL, "savepoints work only inside a transaction; send BEGIN first")
	ErrAborted       = failure.New(failure.SQL, "an earlier statement failed, which undid the transaction; send ROLLBACK")
)

var errNothingKept = failure.New(failure.Rejected, "the request committed nothing: its writes were skipped or rolled back")

// finish runs the actions, leaves their outcomes in c.out, and commits if any write was kept. An error is that of the whole request.
func (q *request) finish() (committed bool, _ error) {
	c := q.c
	if c.readOnly {
		return false, programs.ErrMalformed()
	}
	c.out.reset(cmp.Or(c.budget.MaxResult, programs.MaxResult))
	c.out.buf = append(c.out.buf, programs.OutcomesFormat)
	for s, ok := q.next(); ok; s, ok = q.next() {
		if err := cmp.Or(q.act(s), c.watchdog.Err()); err != nil {
			return false, err
		}
	}
	if err := q.rollback(); err != nil { // no transaction outlasts the program
		return false, err
	}
	c.world.statement = 0
	switch {
	case q.r.Bad:
		return false, programs.ErrMalformed()
	case c.queried && !c.world.env.Caps.ChangesData():
		return false, forbidden(readersQuery)
	case !q.kept:
		return false, nil
	}
	err := c.commit()
	return err == nil, err
}

// rejection is the verdict on a request that has finished without a commit.
func (q *request) rejection() error { return cmp.Or[error](q.firstErr, errNothingKept) }

func (q *request) next() (programs.Step, bool) {
	q.step++
	return q.r.Next()
}

// act carries out the action that starts at s, and appends its outcome.
func (q *request) act(s programs.Step) error {
	holds, err := s.If.Holds(q.fates, !q.open)
	if err != nil {
		return err
	}
	out, start, fate := &q.c.out, q.c.out.mark(), programs.Skipped
	if holds {
		fate = programs.Succeeded
	}
	out.buf = programs.AppendFate(out.buf, fate)
	switch {
	case !holds:
		q.skipRest(s)
	case s.Role&programs.RoleScript != 0:
		err = q.noResult(q.script(s))
	default:
		err = failure.AtStatement(q.statement(s), q.step)
	}
	if err != nil {
		if q.setback != nil || !sparesOthers(err) {
			return err
		}
		fate, q.firstErr = programs.Failed, cmp.Or(q.firstErr, err)
		out.backTo(start)
		out.buf = programs.AppendError(programs.AppendFate(out.buf, fate), failure.From(err))
	}
	q.fates, out.buf = append(q.fates, fate), programs.AppendBool(out.buf, q.open)
	return out.check()
}

// sparesOthers reports whether an error is one action's own. Any other, such as passing a limit, ends the whole request.
func sparesOthers(err error) bool {
	f, ok := err.(*failure.Error) //nolint:errorlint // a fault that wraps a failure is still a fault
	return ok && (errors.Is(f, failure.Rejected) || errors.Is(f, failure.SQL) || errors.Is(f, failure.Forbidden))
}

// noResult ends an action that has nothing to say.
func (q *request) noResult(err error) error {
	q.c.out.buf = programs.AppendLateEffect(q.c.out.buf, programs.Effect{})
	return err
}

// skipRest passes over the steps that follow s in its action.
func (q *request) skipRest(s programs.Step) {
	for ok := true; ok && s.Role&programs.RoleGoesOn != 0; {
		s, ok = q.next()
	}
}

// knownSetback returns the one that the action in hand has had in an earlier run, or nil.
func (q *request) knownSetback() *setback {
	if i := slices.IndexFunc(q.known, func(s setback) bool { return s.action == len(q.fates) }); i >= 0 {
		return &q.known[i]
	}
	return nil
}

// setBack asks for another run, if the failure is the action's own.
func (q *request) setBack(s setback) error {
	if sparesOthers(s.err) {
		s.action, s.took = len(q.fates), q.c.watchdog.used()
		q.setback = &s
	}
	return s.err
}

func (q *request) statement(s programs.Step) error {
	if known := q.knownSetback(); known != nil {
		return cmp.Or(q.abort(), known.err)
	}
	err := q.interpret(s)
	if q.c.ended {
		return q.setBack(setback{err: cmp.Or(err, errAbandoned())})
	}
	return err
}

func (q *request) interpret(s programs.Step) error {
	sql := string(s.SQL)
	switch kind := sqltext.Classify(sql); {
	case kind.IsBegin():
		return q.noResult(q.begin(kind))
	case kind == sqltext.Commit:
		return q.noResult(q.commit())
	case kind == sqltext.Rollback:
		return q.noResult(q.rollback())
	case kind == sqltext.Empty:
		return q.noResult(nil)
	case q.broken != nil:
		return q.broken
	case kind == sqltext.Savepoint && !q.open: // SQLite would begin a transaction, so what follows must not be kept by itself
		q.broken = ErrLoneSavepoint
		return q.broken
	case kind == sqltext.Savepoint && namesPart(sql):
		return sqltext.ErrSystem(sqltext.PartName)
	case q.open:
		return q.show(s)
	}
	if err := q.beginPart(); err != nil {
		return err
	}
	if err := q.show(s); err != nil {
		return cmp.Or(q.undoPart(), err)
	}
	return q.keepPart()
}

func namesPart(sql string) bool {
	_, name := sqltext.SavepointOf(sql)
	return name == sqltext.PartName
}

func (q *request) begin(kind sqltext.Kind) error {
	if q.open {
		return ErrAlreadyBegun
	}
	if err := q.beginPart(); err != nil {
		q.broken = err
		return err
	}
	q.open, q.broken, q.keysWereOff = true, nil, q.c.foreignKeysOff
	q.c.keysStayOff, q.c.readOnly = true, kind == sqltext.BeginReadOnly
	return nil
}

// commit ends the transaction even if it fails, as on a stream.
func (q *request) commit() error {
	if failed := q.broken; failed != nil || !q.open {
		q.open, q.broken = false, nil
		return cmp.Or[error](failed, ErrNotBegun)
	}
	return cmp.Or(q.keepPart(), q.leave())
}

func (q *request) rollback() error {
	if q.broken != nil || !q.open {
		q.open, q.broken = false, nil
		return nil
	}
	return cmp.Or(q.undoPart(), q.leave())
}

// abort undoes the open transaction, if there is one, and leaves it waiting for its ROLLBACK.
func (q *request) abort() error {
	if !q.open {
		return nil
	}
	err := q.rollback()
	q.open, q.broken = true, ErrAborted
	return err
}

// leave follows the end of the open transaction's part.
func (q *request) leave() error {
	q.open, q.c.keysStayOff, q.c.readOnly = false, false, false
	return q.c.setForeignKeys(!q.keysWereOff)
}

// startAfresh comes before each part or script. It must not see the count or row id of an earlier one, which may have
// been undone, or followed by a failed write that this run leaves out.
func (q *request) startAfresh() {
	q.wrote = false
	q.c.world.forgetWrites(q.c.db)
}

func (q *request) beginPart() error {
	q.startAfresh()
	return q.control(sqltext.BeginPart)
}

// keepPart undoes the part instead if it has left a deferred key broken.
func (q *request) keepPart() error {
	if err := q.c.checkDeferredKeys(); err != nil {
		return cmp.Or(q.undoPart(), err)
	}
	q.kept = q.kept || q.wrote
	return q.control(sqltext.KeepPart)
}

func (q *request) undoPart() error {
	if q.c.ended { // the run will be thrown away
		return nil
	}
	return q.control(sqltext.UndoPart)
}

// control begins or ends a part. If that fails, nothing is known of what is kept, so the run can't go on.
func (q *request) control(sql string) error {
	err := q.runUnseen([]byte(sql), noArguments)
	q.c.ended = q.c.ended || err != nil
	return err
}

// noArguments is two empty lists.
var noArguments = []byte{0, 0}

// run runs a statement under the number of the step in hand, on which its random values depend.
func (q *request) run(sql, args []byte) (*prepared, programs.Effect, error) {
	q.c.world.statement = q.step - 1
	p, e, err := q.c.run(sql, args, q.open)
	// A write that fails may keep some of its rows, as under OR FAIL, and an open transaction can go on to commit those.
	q.wrote = q.wrote || (p != nil && p.isLasting() && (err == nil || q.open))
	return p, e, err
}

// isLasting reports whether a statement may change the database, and not only its connection.
func (p *prepared) isLasting() bool {
	return p.Class != sqltext.ClassQuery && !p.Temporary && p.Pragma != "defer_foreign_keys" && p.Pragma != "legacy_alter_table"
}

func (q *request) runUnseen(sql, args []byte) error {
	start := q.c.out.mark()
	_, _, err := q.run(sql, args)
	if err == nil { // otherwise the rows may be why, which the caller of the program must see
		q.c.out.backTo(start)
	}
	return err
}

// show runs a statement and appends its result.
func (q *request) show(s programs.Step) error {
	c, start := q.c, q.c.out.mark()
	p, e, err := q.run(s.SQL, s.Args)
	if err != nil {
		return err
	}
	if s.Role&programs.RoleNoRows != 0 {
		c.out.backTo(start)
		c.out.buf = append(c.out.buf, p.header...)
		c.out.endRows()
	} else {
		c.noteQuery(p)
	}
	return c.out.addEffect(e)
}

// script runs the steps of one from s on. It keeps what came before its first failure, back to the last step that allows
// that, and at which no deferred key was broken.
func (q *request) script(s programs.Step) error {
	if q.open || q.broken != nil {
		q.skipRest(s)
		return cmp.Or[error](q.broken, ErrAlreadyBegun)
	}
	q.startAfresh()
	known := q.knownSetback()
	var (
		ifFailed setback
		unmended error // a deferred key that has been broken since ifFailed.keep
	)
	for done, ok := 0, true; ok; done++ {
		if known != nil && done == known.keep {
			q.skipRest(s)
			return q.endScriptAt(known)
		}
		if s.Role&programs.RoleKeepsEarlier != 0 {
			unmended = q.c.checkDeferredKeys()
			if unmended == nil {
				ifFailed.keep = done
			}
		}
		if err := cmp.Or(q.runUnseen(s.SQL, s.Args), q.c.watchdog.Err()); sparesOthers(err) {
			ifFailed.err, ifFailed.inside = failure.AtStatement(cmp.Or(unmended, err), q.step), s.Role&programs.RoleInside != 0
			return q.setBack(ifFailed)
		} else if err != nil {
			return err
		}
		if s.Role&programs.RoleGoesOn == 0 {
			break
		}
		s, ok = q.next()
	}
	if err := q.control(sqltext.CommitPart); err != nil {
		ifFailed.err = failure.AtStatement(err, 0)
		return q.setBack(ifFailed)
	}
	// Like a one-shot program, it commits even if it found nothing to do, unless its member can only read.
	q.kept = q.kept || q.c.world.env.Caps.ChangesData()
	return nil
}

func (q *request) endScriptAt(known *setback) error {
	q.kept = q.kept || q.wrote
	if known.inside {
		q.open, q.broken = true, ErrAborted
	}
	return known.err
}

// outputMark is a place in an output.
type outputMark struct{ bytes, values int }

func (o *output) mark() outputMark { return outputMark{len(o.buf), o.values} }

func (o *output) backTo(m outputMark) { o.buf, o.values = o.buf[:m.bytes], m.values }
