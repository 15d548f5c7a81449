package sequencer

import (
	"errors"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// trial is the result of running a slow program beside the sequencer.
type trial struct {
	// failure is the program's verdict. It changes nothing, so it may rest on any state since the program's turn came.
	failure  error
	position uint64 // of that state
	// shortage is set instead if this machine lacked the means to run it.
	shortage error
	// noRoom says that it would succeed, if the voters had room for it.
	noRoom bool
}

// runFirst runs a program in its place, unless it proves slow or short of room. Then it goes on trial.
func (h *head) runFirst(j *job, env engine.Env) (*wire.Verdict, error) {
	budget := j.budget()
	budget.Elapsed, budget.MaxPages = firstBudget, min(budget.MaxPages, h.roomFor(env.Caps))
	outcome := h.writer.Run(env, j.tx.GetProgram(), budget)
	if outcome.OutOfTime || outcome.OutOfPages {
		h.startTrial(j, env)
		return nil, errNoVerdict
	}
	return h.concludeProgram(j, outcome)
}

// startTrial runs a slow program on the committed state, while other members go on. Only its own member waits.
func (h *head) startTrial(j *job, env engine.Env) {
	s := h.Sequencer
	s.mu.Lock()
	s.leaveRound(j)
	s.queue.hold(j)
	s.mu.Unlock()
	s.workers.Go(func() {
		result := s.try(j, env)
		s.mu.Lock()
		defer s.mu.Unlock()
		j.tried, j.line.paused = result, false
		task.Notify(s.wake)
	})
}

func (s *Sequencer) try(j *job, env engine.Env) *trial {
	// The program may depend on its member's earlier ones, which are still in flight.
	if s.Replica.Advanced().Until(s.ctx, func() bool { return s.Replica.State().Position >= env.Position }) != nil {
		return new(trial)
	}
	committed, err := s.Replica.Head()
	if err != nil {
		return new(trial)
	}
	defer committed.Release()
	env.Position = committed.Position
	changes, outcome := s.Pool.Preview(s.ctx, committed.Base(), env, j.tx.GetProgram(), j.budget())
	err = outcome.Err
	result := &trial{position: committed.Position}
	switch {
	case errors.Is(err, failure.TooLarge) || errors.Is(err, failure.Rejected) || errors.Is(err, failure.SQL):
		result.failure = err
	case engine.IsShortage(err):
		result.shortage = err
	case changes.Count > committed.Count():
		s.Room.Refresh(s.ctx, changes.Count)
		result.noRoom = changes.Count > s.roomFor(env.Caps)
	}
	return result
}

// runTried gives a program that has been on trial its verdict.
func (h *head) runTried(j *job, env engine.Env) (*wire.Verdict, error) {
	if j.tried.failure != nil {
		return &wire.Verdict{Failure: wire.FailureOf(j.tried.failure), Position: j.tried.position}, nil
	}
	if j.tried.shortage != nil {
		return h.concludeProgram(j, engine.Outcome{Err: j.tried.shortage})
	}
	if !j.tried.noRoom {
		budget, room := j.budget(), h.roomFor(env.Caps)
		cramped := room < budget.MaxPages
		budget.MaxPages = min(budget.MaxPages, room)
		if outcome := h.writer.Run(env, j.tx.GetProgram(), budget); !outcome.OutOfPages || !cramped {
			return h.concludeProgram(j, outcome)
		}
	}
	h.refuse(j, h.errNoRoom())
	return nil, errNoVerdict
}
