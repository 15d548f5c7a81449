package api

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	maxStoredTexts = 1024
	maxStoredBytes = 1 << 20
	// maxReplyBytes bounds the rows gathered for one reply. The statement that crosses it is the last to run.
	maxReplyBytes = 128 << 20
)

// stream is a Hrana stream, which its client takes for a SQLite connection.
type stream struct {
	strand *strandline.Strand
	level  jsonapi.Level
	closed bool

	tx         *strandline.Tx
	optimistic bool // tx is validated at its commit even if it only read
	keyed      bool // tx has an idempotency key
	held       *hold
	// transacted is set once a transaction has outlasted a request.
	transacted bool
	session    sqltext.Session

	stored      map[int32]string
	storedBytes int

	turn
}

// turn is what a stream knows only during one HTTP request.
type turn struct {
	requestKey
	node *strandline.Node
	due  due
	// whole is set if one program answers all of the request's statements.
	whole *whole

	upcoming   hrana.Stmt // the next step of the batch in progress, if any
	ran        bool       // a statement has reached the database, since the last setting was changed
	scripted   bool       // the batch in progress is a script, whose results nobody sees
	forgetful  bool       // see [isForgetful]
	replyBytes int
	last       strandline.Stamp
	stamped    bool
	// unbegun is why BEGIN failed, which it all but never does in SQLite. The client may have sent the rest of its
	// transaction behind it, and that must not commit statement by statement.
	unbegun error
}

func (s *stream) autocommit() bool { return s.tx == nil && s.held == nil }

func (s *stream) isBlank() bool {
	return s.autocommit() && s.session == sqltext.Session{} && len(s.stored) == 0
}

func (s *stream) close() {
	s.discard()
	s.closed = true
}

// note records where an answer came from. A reply has the position of its last answer, and is stale if any was.
func (s *stream) note(stamp strandline.Stamp) {
	if stamp.Remote && stamp.Position == 0 {
		return // a remote transaction has no snapshot before its first statement
	}
	stamp.Queued = max(stamp.Queued, s.last.Queued)
	stamp.Stale = stamp.Stale || s.last.Stale
	stamp.LacksOwnWrites = stamp.LacksOwnWrites || s.last.LacksOwnWrites
	stamp.Provisional = stamp.Provisional || s.last.Provisional
	stamp.Remote = stamp.Remote || s.last.Remote
	stamp.Behind = stamp.Behind || s.last.Behind
	s.last, s.stamped = stamp, true
}

// stamp labels the reply, unless the request never reached the database.
func (s *stream) stamp() (strandline.Stamp, bool) {
	if s.tx != nil {
		s.note(s.tx.Stamp())
	}
	return s.last, s.stamped
}

func (s *stream) handle(ctx context.Context, q *hrana.Request) hrana.Response {
	var err error
	response := hrana.Response{Op: q.Op}
	switch {
	case s.closed:
		err = failure.New(failure.Invalid, "the stream is closed")
	case s.whole != nil && statementsOf(q) != nil:
		response, err = s.answerFrom(ctx, s.whole, q.Op)
	case q.Op == hrana.Execute:
		response.Result, err = s.execute(ctx, &q.Stmt)
	case q.Op == hrana.Batch:
		response.Steps = s.batch(ctx, q.Steps)
	case q.Op == hrana.Sequence:
		err = s.sequence(ctx, &q.Stmt)
	case q.Op == hrana.Describe:
		response.Description, err = s.describe(ctx, &q.Stmt)
	case q.Op == hrana.StoreSQL:
		err = s.store(q.Stmt.ID, q.Stmt.SQL)
	case q.Op == hrana.CloseSQL:
		s.forget(q.Stmt.ID)
	case q.Op == hrana.GetAutocommit:
		response.Autocommit = s.autocommit()
	case q.Op == hrana.Close:
		err = s.rollback(ctx)
		s.close()
	}
	if err != nil {
		response = hrana.Response{Err: hrana.ErrorFrom(explainEnd(ctx, err))}
	}
	return response
}

func (s *stream) store(id int32, text string) error {
	if _, taken := s.stored[id]; taken {
		return failure.New(failure.Invalid, "sql_id %d is already in use", id)
	}
	if len(s.stored) >= maxStoredTexts || s.storedBytes+len(text) > maxStoredBytes {
		return failure.New(failure.TooLarge, "a stream stores at most %d SQL texts and %d KiB; close some", maxStoredTexts, maxStoredBytes>>10)
	}
	if s.stored == nil {
		s.stored = map[int32]string{}
	}
	s.stored[id] = text
	s.storedBytes += len(text)
	return nil
}

func (s *stream) forget(id int32) {
	s.storedBytes -= len(s.stored[id])
	delete(s.stored, id)
}

// resolve returns the statement that q gives or names.
func (s *stream) resolve(q *hrana.Stmt) (strandline.Statement, error) {
	statement := strandline.Statement{SQL: q.SQL, Args: q.Args, Named: q.Named}
	if q.HasID {
		var ok bool
		if statement.SQL, ok = s.stored[q.ID]; !ok {
			return statement, failure.New(failure.Invalid, "no SQL text is stored under sql_id %d", q.ID)
		}
	}
	if s.forgetful && usesUnknownRowID(statement) {
		return statement, errUnknownRowID
	}
	return statement, nil
}

// set applies a statement that changes a setting outside any transaction, and reports false for any other.
func (s *stream) set(sql string) bool {
	if !s.autocommit() || !s.session.Set(sql) {
		return false
	}
	s.ran = s.ran && !sqltext.LeavesState(sql)
	return true
}

func (s *stream) execute(ctx context.Context, q *hrana.Stmt) (*hrana.Result, error) {
	statement, err := s.resolve(q)
	if err != nil {
		return nil, err
	}
	if s.set(statement.SQL) {
		return noResult, nil
	}
	if kind := sqltext.Classify(statement.SQL); kind != sqltext.Other && (s.autocommit() || !runsInside(kind)) {
		if err := s.control(ctx, kind); err != nil {
			return nil, err
		}
		return noResult, nil
	}
	statement.SQL = s.session.Answer(statement.SQL)
	var result *strandline.Result
	switch {
	case s.held != nil:
		err = s.held.statements
	case s.unbegun != nil:
		err = s.unbegun
	case s.replyBytes > maxReplyBytes:
		err = errReplyTooLarge
	case s.tx != nil:
		if s.ran = true; q.NoRows {
			ctx = txn.WithoutRows(ctx, func(int) bool { return true })
		}
		err = s.due.limit(ctx, []strandline.Statement{statement}, func(ctx context.Context) (err error) {
			result, err = s.tx.Run(ctx, statement)
			return err
		})
		if err == nil {
			s.session.Observe(statement.SQL)
		} else if errors.Is(err, errOvertime) || errors.Is(err, errStoodStill) { // a COMMIT may be on its way
			s.abort()
		}
	default:
		var reply strandline.Reply
		if reply, err = s.runAlone(ctx, []strandline.Statement{statement}, sqltext.Writes(statement.SQL)); err == nil {
			result = reply.Results[0]
		}
	}
	if err == nil {
		err = s.checkText(statement, result, q)
	}
	if err != nil {
		return nil, err
	}
	return s.presentOpen(result, q)
}

// checkText refuses a query's result that the reply would alter. It is not for one that was part of a commit.
func (s *stream) checkText(statement strandline.Statement, r *strandline.Result, q *hrana.Stmt) error {
	if err := programs.CheckText(r.Rows); err != nil && !s.scripted && !q.NoRows && !sqltext.Writes(statement.SQL) {
		return err
	}
	return nil
}

var (
	// noResult is shared by all the statements that have nothing to say. It is never changed.
	noResult = &hrana.Result{}

	errReplyTooLarge = failure.New(failure.TooLarge, "the reply is already over %d MiB; send fewer queries in one request", maxReplyBytes>>20)
)

// runAlone runs statements as a transaction of their own: one-shot if they write, and a read at the stream's level if not.
func (s *stream) runAlone(ctx context.Context, statements []strandline.Statement, writes bool) (reply strandline.Reply, err error) {
	if len(statements) != 1 || !sqltext.OnlyTunes(statements[0].SQL) {
		s.ran = true
	}
	if writes {
		err = s.due.start(ctx, statements, func(ctx context.Context) (err error) {
			reply, err = s.commitAlone(ctx, statements)
			return err
		})
	} else {
		err = s.due.limit(ctx, statements, func(ctx context.Context) (err error) {
			reply, err = s.strand.Run(ctx, statements, withLevel(nil, s.level)...)
			return err
		})
	}
	if err == nil || reply.Position != 0 {
		s.note(reply.Stamp)
	}
	return reply, err
}

// present converts a result. Inside a transaction, that also makes the commit depend on its counts.
func (s *stream) present(r *strandline.Result, q *hrana.Stmt) *hrana.Result {
	if s.scripted {
		return noResult
	}
	result := &hrana.Result{Columns: r.Columns, RowsAffected: r.RowsAffected()}
	result.LastInsertID, result.HasLastInsertID = r.LastInsertID()
	if s.forgetful && s.tx != nil && !result.HasLastInsertID && result.RowsAffected > 0 {
		if statement, _ := s.resolve(q); sqltext.Inserts(statement.SQL) { // it has just run
			result.LastInsertID, result.HasLastInsertID = unknownRowID, true
		}
	}
	if !q.NoRows {
		result.Rows = r.Rows
	} else if s.tx != nil { // its commit validates neither
		result.Columns = nil
	}
	s.replyBytes += result.Size()
	return result
}

// presentOpen is present for a transaction that may be open, and so may fail to tell its counts.
func (s *stream) presentOpen(r *strandline.Result, q *hrana.Stmt) (*hrana.Result, error) {
	if result := s.present(r, q); r.Err() == nil {
		return result, nil
	}
	return nil, r.Err()
}

func (s *stream) describe(ctx context.Context, q *hrana.Stmt) (*strandline.Description, error) {
	statement, err := s.resolve(q)
	if err != nil {
		return nil, err
	}
	var d strandline.Description
	isFresh := s.level == jsonapi.Fresh || s.level == jsonapi.Optimistic
	switch kind := sqltext.Classify(statement.SQL); {
	case kind != sqltext.Other:
		return describeControl(kind), nil
	case s.tx != nil:
		d, err = s.tx.Describe(statement.SQL)
	case isFresh && sqltext.Writes(statement.SQL): // the write itself will wait for no replica
		d, err = s.strand.Describe(ctx, statement.SQL, strandline.Remote())
	case isFresh: // clients take a statement's columns from this
		d, err = s.strand.Describe(ctx, statement.SQL, strandline.Fresh())
	default:
		d, err = s.strand.Describe(ctx, statement.SQL, withLevel(nil, s.level)...)
	}
	return &d, err
}

// describeControl describes a statement that a stream carries out itself.
func describeControl(kind sqltext.Kind) *strandline.Description {
	return &strandline.Description{ReadOnly: kind != sqltext.BeginImmediate}
}
