package voting

import (
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/network/wire"
)

// halt is why a voter has stopped.
type halt struct {
	trouble  consensus.Trouble
	err      error
	unseated bool
	// committed is the index of a change of voters that the group has no way to apply, or 0.
	committed uint64
}

// setback is the latest of a run of failures, which ends once a voter has lasted as long as the longest pause.
type setback struct {
	cause error
	count int
	at    time.Time
}

func (b *setback) pause() time.Duration {
	return task.Backoff(b.count, timing.FirstRetry, timing.AwaitedRetry)
}

// Failure returns the cause of a run of failures that has not ended.
func (s *Seat) Failure() error {
	if b := s.setback.Load(); b != nil && time.Since(b.at) < b.pause()+timing.AwaitedRetry {
		return b.cause
	}
	return nil
}

// recoverFrom deals with the reason for which a voter has stopped. Only proven loss costs the seat.
func (s *Seat) recoverFrom(v *voter) {
	switch h := v.halted.Load(); {
	case h.unseated:
		_ = s.Remember(func(m *wire.Membership) { m.Seat = 0 }) // if this fails, the group ignores the seat anyway
	case h.committed != 0:
		_ = s.Replica.ApplyLog(h.committed) // a failure damages the replica, which says so
	case errors.Is(h.err, errDisowned): // the device is in doubt now, which is dealt with as such
	case h.trouble == consensus.Behind:
		s.FellBehind(s.Replica.State().Index + 1)
	case h.trouble == consensus.Diverged:
		s.Replica.Diverge(h.err)
	case h.trouble == consensus.Forgetful:
		s.Log.Error("this device has lost commits that it had stored; it will catch up before it votes again", "cause", h.err)
		// A leader that counts on more from a voter which has been keeping up with it has been talking to a copy of that.
		w := s.Device.Witness
		overtaken := s.Replica.State().Index > v.began || w.WasDisplaced() || w.FateOf(v.disk).Rivalled
		_ = s.Remember(func(m *wire.Membership) { // if this fails, the next heartbeat finds it again
			if m.SeatDisk = 0; !overtaken {
				m.VerifiedDisk = 0
			}
		})
	default:
		s.pauseVoting(h.err)
	}
}

func (s *Seat) pauseVoting(cause error) {
	next := &setback{cause: cause, count: 1, at: time.Now()}
	if s.Failure() != nil {
		next.count += s.setback.Load().count
	}
	s.setback.Store(next)
	log := s.Log
	if panicked, ok := errors.AsType[*task.PanicError](cause); ok {
		log = log.With("stack", string(panicked.Stack))
	}
	log.Error("this device has stopped voting, and will start again", "cause", cause, "after", next.pause())
	s.Go(func() {
		if task.Sleep(s.Context(), next.pause()) {
			s.Changed()
		}
	})
}
