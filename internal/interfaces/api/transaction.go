package api

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// runsInside reports whether a transaction passes a statement on to the database.
// Foreign keys that are off stay off throughout, as in SQLite: migration tools rely on that.
func runsInside(kind sqltext.Kind) bool {
	return kind == sqltext.Other || kind == sqltext.Savepoint || kind == sqltext.ForeignKeysOff
}

// control carries out a statement that acts on the connection and not on the database.
func (s *stream) control(ctx context.Context, kind sqltext.Kind) error {
	switch {
	case kind.IsBegin():
		return s.begin(ctx, kind)
	case kind == sqltext.Commit:
		return s.commit(ctx)
	case kind == sqltext.Rollback:
		// A failed COMMIT ends the transaction here, though not always in SQLite. So clients follow one with
		// a ROLLBACK, which must not replace the error that matters with one of its own.
		return s.rollback(ctx)
	case kind == sqltext.Savepoint:
		if s.autocommit() { // SQLite would have begun one
			s.unbegun = engine.ErrLoneSavepoint
		}
		return engine.ErrLoneSavepoint
	}
	return nil
}

func (s *stream) begin(ctx context.Context, kind sqltext.Kind) error {
	if !s.autocommit() {
		return engine.ErrAlreadyBegun
	}
	if err := s.spendKey(); err != nil {
		s.unbegun = err
		return err
	}
	var opts []strandline.Option
	optimistic := kind == sqltext.BeginImmediate && s.level == jsonapi.Optimistic
	switch {
	case optimistic:
		opts = append(opts, strandline.Chained())
		if first, err := s.resolve(&s.upcoming); err == nil && first.SQL != "" && !sqltext.Writes(first.SQL) {
			opts = append(opts, strandline.StartsWith(first))
		}
	case kind == sqltext.BeginImmediate && s.level == jsonapi.Remote:
		opts = append(opts, strandline.Remote())
	case kind == sqltext.BeginImmediate: // it means to write, so it reads fresh under /stale/ too
	case kind == sqltext.BeginReadOnly || s.level == jsonapi.Remote:
		opts = append(withLevel(nil, s.level), strandline.ReadOnly())
	default:
		opts = append(withLevel(nil, s.level), strandline.Deferred())
	}
	tx, err := s.strand.Begin(ctx, opts...)
	mayWrite := kind == sqltext.BeginImmediate || kind == sqltext.BeginDeferred && s.level != jsonapi.Remote && s.level != jsonapi.WithQueued
	if err == nil && mayWrite {
		err = s.applySettings(ctx, tx)
	}
	if err != nil && mayWrite && s.key != "" { // it gets its key only once it has begun
		err = failure.OfOneAttempt(err)
	}
	if s.unbegun = err; err == nil {
		s.tx, s.optimistic, s.keyed = tx, optimistic, false
		s.keyTransaction()
	}
	return err
}

func (s *stream) commit(ctx context.Context) error {
	defer s.discard()
	switch {
	case s.held != nil:
		return s.held.commit
	case s.unbegun != nil:
		return s.unbegun
	case s.tx == nil:
		return engine.ErrNotBegun
	}
	_, err := s.commitWith(ctx, nil)
	return err
}

// commitWith ends the open transaction after its last statements.
func (s *stream) commitWith(ctx context.Context, last []strandline.Statement) (strandline.Reply, error) {
	reply, err := s.tx.CommitWith(ctx, last)
	stamp := s.tx.Stamp()
	if (err == nil || reply.Position != 0) && (s.optimistic || reply.Position != stamp.Position) { // the leader has judged what it read
		stamp = reply.Stamp
	}
	if reply.Position != 0 || stamp.Remote || !errors.Is(err, failure.Rejected) { // the snapshot is not the state that rejected it
		s.note(stamp)
	}
	s.tx = nil
	return reply, err
}

// rollback fails if what an optimistic transaction saw is not current, since the client may be declining something because of it.
func (s *stream) rollback(ctx context.Context) error {
	defer s.discard()
	if s.tx == nil {
		return nil
	}
	return s.tx.Rollback()
}

func (s *stream) discard() {
	if s.tx != nil {
		s.note(s.tx.Stamp())
		s.tx.Discard()
	}
	s.tx, s.held, s.unbegun = nil, nil, nil
}
