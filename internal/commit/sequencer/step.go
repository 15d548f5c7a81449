package sequencer

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
)

// inTurn is how long a strand may work in the loop's turn. One that needs more is heavy: it leaves the loop, and takes
// turns at the [Cores] until it has caught up and its jobs are short again.
const inTurn = time.Millisecond

// A step that has waited for its turn may last one part in waitParts of that. With a millisecond in each round of a long
// line, a busy strand would get as little as one with a single payment, and be the only one to refuse any.
const waitParts = 4

// newTask makes a task whose panic ends the tenure at once. That also stops a step which is running beside it, and
// would go on building on a batch that is in no log.
func (s *Sequencer) newTask(run func()) *loop.Task { return s.NewTask(s.endingOnPanic(run)) }

func (s *Sequencer) endingOnPanic(run func()) func() {
	return func() {
		returned := false
		defer func() {
			if !returned {
				s.cancel()
			}
		}()
		run()
		returned = true
	}
}

// beside starts one of the workers. Its panic ends the tenure too.
func (s *Sequencer) beside(work func()) {
	s.workers.Go(func() { task.Report(s.Panicked, s.endingOnPanic(work)) })
}

// step is the sequencer's task. It does what is due, and asks to be run again when more will be.
func (s *Sequencer) step() {
	err := s.ctx.Err()
	if err == nil && s.head == nil {
		s.beginWork()
		s.head, err = openHead(s)
		task.Locked(&s.mu, func() { s.endWork() })
	}
	if err == nil {
		err = s.head.work()
	}
	if err != nil {
		s.end(err)
	}
}

// end gives up the tenure. It may be called again.
func (s *Sequencer) end(cause error) {
	if !errors.Is(cause, context.Canceled) {
		s.Logger.Warn("the sequencer is starting over", "error", cause)
	}
	s.cancel()
	s.Abandon()
	s.letGo()
}

// letGo gives back what a tenure holds of the node's, and tells everyone who waits.
func (s *Sequencer) letGo() {
	s.releaseCores()
	var waiting []*job
	task.Locked(&s.mu, func() {
		waiting = s.queue.drain()
		for _, c := range s.rounds.Start() {
			waiting = append(waiting, c.jobs...)
		}
	})
	s.refuse(ErrNotLeading, waiting...)
	s.dismiss()
}

// work runs jobs and cuts batches, until nothing is due or others should have a turn.
func (h *head) work() error {
	// In the turn, a busy strand's SQL would hold up the messages of its own last batch.
	if time.Since(h.lastCut) < 2*inTurn && h.Cores.hasSpare() {
		h.heavy = true
	}
	for ends := time.Now().Add(max(inTurn, h.task.Waited()/waitParts)); h.ctx.Err() == nil; {
		untilRound := h.schedule()
		ran, lacksCore, err := h.runOne()
		if err != nil {
			return err
		}
		wait, open := h.untilCut(ran)
		if open && wait <= 0 {
			if err := h.cut(); err != nil {
				return err
			}
		} else if !ran {
			if !lacksCore {
				h.turn.release()
				if !h.queue.callersOnly {
					h.backlogTurn.release()
				}
				h.heavy = h.slow
			}
			return h.pause(min(wait, untilRound))
		}
		if time.Now().Before(ends) || !h.hasWork() {
			continue
		}
		if h.heavy = true; !h.Cores.hasSpare() {
			h.task.Kick() // the loop has no other core to run on
			return nil
		}
	}
	return h.ctx.Err()
}

// runOne runs a job or a step of upkeep, if there is one. If it lacks a core for that, the task is kicked when it has one.
func (h *head) runOne() (ran, lacksCore bool, err error) {
	h.rationBacklog()
	if (h.heavy || h.Cores.Work != nil) && h.hasWork() {
		if !h.turn.take() {
			h.task.KickAt(time.Now().Add(stalledAfter))
			return false, true, nil
		}
		h.task.Detach()
	}
	began := time.Now()
	if ran, err = h.runNext(); !ran && err == nil {
		ran, err = h.resumeSweep()
	}
	if ran {
		h.slow = time.Since(began) > slowJob
		h.idleAt = time.Time{}
	}
	return ran, false, err
}

// shortBacklog is how many queued writes may wait in a strand and still run as callers' transactions do.
const shortBacklog = 8

// rationBacklog lets a backlog of queued writes run only in its turn among the node's others. If all of a returning
// crowd's strands ran theirs at once, each step of a commit that somebody waits for would come after all of them.
func (h *head) rationBacklog() {
	h.mu.Lock()
	defer h.mu.Unlock()
	isLong := h.queue.fromOutboxes > shortBacklog
	if !isLong {
		h.backlogTurn.release()
	}
	if h.queue.callersOnly = isLong && !h.backlogTurn.take(); h.queue.callersOnly {
		h.task.KickAt(time.Now().Add(stalledAfter))
	}
}

// slowJob is longer than loading an ordinary schema takes.
const slowJob = 5 * time.Millisecond

func (h *head) hasWork() bool { return h.hasWaiting() || h.hasUpkeep() }

// takeTime precedes work that may last minutes. Only its own strand need wait for that.
func (h *head) takeTime() {
	h.releaseCores()
	h.task.Detach()
}

func (s *Sequencer) releaseCores() {
	s.turn.release()
	s.backlogTurn.release()
}

// pause gives up what the strand can do without, and has the task run again within a time unless the strand is idle.
func (h *head) pause(wait time.Duration) error {
	h.closeIndexBuilds(h.isGone)
	h.endOverhaulIfGone()
	h.settleClaims()
	if h.warming.Swap(false) && !h.writer.Warm() {
		if err := h.loadSchema(); err != nil {
			return err
		}
	}
	if h.open == nil {
		h.writer.Rest()
		h.pages.release()
		task.Locked(&h.mu, h.cancelSweep)
	}
	now := time.Now()
	switch {
	case wait < idleAfter:
		h.task.KickAt(now.Add(wait))
		return nil
	case now.Before(h.idleAt):
	case !h.idleAt.IsZero() && h.open == nil && h.retire():
		h.memory.forget()
		h.named = nil
		return nil
	default:
		h.idleAt = now.Add(task.OnGrid(idleAfter, idleGrid))
	}
	h.task.KickAt(h.idleAt)
	return nil
}

// loadSchema gives the head a connection.
func (h *head) loadSchema() error {
	if err := h.readPages(); err != nil {
		return err
	}
	return h.writer.Load()
}

// retire reports that the strand is idle: no batch is in flight and nothing waits.
func (s *Sequencer) retire() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = !s.queue.empty() || !s.rounds.Empty() || s.flights.count() > 0
	if !s.running {
		s.haste = nil
	}
	return !s.running
}
