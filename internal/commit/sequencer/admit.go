package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// The leader admits by waiting time. Members are served in turn, so a line grows only if its member sends more than
// its share, and only that member is refused. A refusal writes nothing, and the device decides whether to try again.
const (
	// A line of fewer than shortLine takes newcomers however long it has waited, since that can't be its member's doing.
	shortLine = 4
	// sweepEvery is how often lines are searched for transactions that have waited too long, or whose deadlines are near.
	sweepEvery = timing.StandingWait / 8
)

var (
	errOverloaded = &failure.Error{
		Code: failure.Overloaded, RetryAfter: timing.StandingWait,
		Message: "the leader has more of this member's transactions than it can commit in time; this one was not run",
	}
	errCrowded = &failure.Error{
		Code: failure.Overloaded, RetryAfter: burstFor,
		Message: "the leader's server has more strands waiting than it can serve; this transaction was not run",
	}
	errExpired = failure.New(failure.Overloaded, "the leader could not run the transaction before its caller's deadline")
)

// ClockMs is a monotonic clock, in which devices give their deadlines. It is never 0.
func (s *Sequencer) ClockMs() int64 { return time.Since(s.born).Milliseconds() + 1 }

// waitingClock measures waits. It stands still during a job that outruns its first budget, as a migration may:
// that is a pause and no overload, and refusing those who sit it out would help nobody. So it does while the rounds hush
// everything else. The caller holds the lock.
func (s *Sequencer) waitingClock(now time.Time) time.Duration {
	if !s.hushed.IsZero() {
		now = s.hushed
	} else if !s.working.IsZero() {
		now = s.working.Add(min(now.Sub(s.working), firstBudget))
	}
	return now.Sub(s.born) - s.paused
}

func (s *Sequencer) beginWork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.working = time.Now()
}

// endWork follows a job, or the opening of the database. The caller holds the lock.
func (s *Sequencer) endWork() (took time.Duration) {
	took = time.Since(s.working)
	s.working = time.Time{}
	if s.hushed.IsZero() {
		s.paused += max(took-firstBudget, 0)
	}
	return took
}

// setHushed stops the waiting clock or lets it go on, between jobs. The caller holds the lock.
func (s *Sequencer) setHushed(now time.Time, hushed bool) {
	if !s.hushed.IsZero() {
		s.paused, s.hushed = s.paused+now.Sub(s.hushed), time.Time{}
	}
	if hushed {
		s.hushed = now
	}
}

// sheddable reports whether a job may be refused for its wait. Queued writes and chains limit themselves to one message,
// and must not be cut in the middle. The rest are rare, and may be what an admin does about the overload.
func (j *job) sheddable() bool {
	return !j.submit.GetOrdered() && !j.submit.GetChain() && !j.tx.RunsNothing() && j.tx.GetOp() == nil && j.tried == nil
}

// longestWait is how long a job may queue. One with no deadline gets no longer than another: its caller may hang up
// at any time, and a leader that served only such would answer nobody.
// One that is alone in its strand waits behind other strands, which the [Intake] has bounded already.
func (j *job) longestWait(alone bool) time.Duration {
	if alone || j.submit.GetPatient() {
		return timing.Patience
	}
	return timing.BurstWait
}

// expired is never true of a write whose bytes are being staged, which only its own run clears away, nor of an overhaul.
func (j *job) expired(clockMs int64) bool {
	deadline := j.submit.GetDeadlineMs()
	return deadline != 0 && clockMs > deadline && (j.tried == nil || j.tried.stage == nil && !j.tried.outgrown)
}

func (j *job) whyExpired() error { return cmp.Or[error](j.line.turnedAway, errExpired) }

// waited doesn't count the time that a line has spent behind its own job on trial.
func (l *line) waited(j *job, clock time.Duration) time.Duration {
	if l.paused {
		return 0
	}
	return clock - max(j.arrived, l.resumed)
}

func (l *line) stands(clock time.Duration) bool {
	return l != nil && len(l.jobs) >= shortLine && l.jobs[0].sheddable() && l.waited(l.jobs[0], clock) >= timing.StandingWait
}

// admit queues a job, or says why not. The caller holds the lock.
func (s *Sequencer) admit(member string, j *job) error {
	if j.expired(s.ClockMs()) {
		return errExpired
	}
	now := time.Now()
	j.arrived = s.waitingClock(now)
	if j.submit.GetFlooded() && member != outsiders {
		s.floods.note(now, member)
	}
	if j.sheddable() && !j.submit.GetPatient() {
		if s.queue.lines[member].stands(j.arrived) && s.queue.queued[j.id()] == nil {
			return errOverloaded
		}
		if len(s.held) == 0 && s.Intake.overflows() {
			return errCrowded
		}
	}
	if err := s.queue.add(member, j); err != nil {
		return err
	}
	if j.tx.GetOp() == nil {
		s.beginWaiting()
	}
	s.held[j.id()] = j.arrived
	s.planSweep(now)
	return nil
}

// planSweep has a sweep follow, unless one is due already. The caller holds the lock.
func (s *Sequencer) planSweep(now time.Time) {
	if !s.sweepDue && !s.queue.empty() {
		s.sweepDue = true
		s.sweeper.KickAt(now.Add(sweepEvery))
	}
}

// cancelSweep spares the process a waking if the queue has emptied. The caller holds the lock.
func (s *Sequencer) cancelSweep() {
	if s.sweepDue && s.queue.empty() {
		s.sweepDue = false
		s.sweeper.Cancel()
	}
}

// sweep is a task of its own, so that callers hear in time even while SQL holds the head up.
func (s *Sequencer) sweep() {
	var late []*job
	byReason := map[error][]*job{}
	task.Locked(&s.mu, func() {
		clock, soonMs := s.waitingClock(time.Now()), s.ClockMs()+2*sweepEvery.Milliseconds()
		alone := len(s.queue.queued) == 1
		late = s.queue.remove(func(l *line, j *job, _ int) bool {
			return l.waited(j, clock) >= j.longestWait(alone) && j.sheddable()
		})
		expired := s.queue.remove(func(l *line, j *job, newer int) bool {
			onTrial := l.paused && newer == len(l.jobs)-1
			return j.swept && !onTrial && j.chain == nil && j.expired(soonMs)
		})
		for _, j := range expired {
			byReason[j.whyExpired()] = append(byReason[j.whyExpired()], j)
		}
		for _, j := range s.queue.queued {
			j.swept = true
		}
		s.sweepDue = false
		s.planSweep(time.Now())
	})
	s.refuse(errOverloaded, late...)
	for reason, jobs := range byReason {
		s.refuse(reason, jobs...)
	}
}

// remove takes out the jobs that match. Each is shown with the number that were behind it in its line.
func (q *queue) remove(matches func(l *line, j *job, newer int) bool) (removed []*job) {
	q.waiting = slices.DeleteFunc(q.waiting, func(l *line) bool {
		newer := len(l.jobs)
		l.jobs = slices.DeleteFunc(l.jobs, func(j *job) bool {
			if newer--; !matches(l, j, newer) {
				return false
			}
			q.leave(j)
			removed = append(removed, j)
			return true
		})
		return len(l.jobs) == 0
	})
	return removed
}
