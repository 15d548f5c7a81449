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
	err = s.Pool.Trial(s.ctx, committed.Base(), env, j.tx.GetProgram(), false, j.budget()).Err
	result := &trial{position: committed.Position}
	if errors.Is(err, failure.TooLarge) || errors.Is(err, failure.Rejected) || errors.Is(err, failure.SQL) {
		result.failure = err
	} else if engine.IsShortage(err) {
		result.shortage = err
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
	return h.concludeProgram(j, h.writer.Run(env, j.tx.GetProgram(), j.budget()))
}
