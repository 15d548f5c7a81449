package strand

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/task"
)

// chores say which background jobs are running. One of each kind runs at a time.
type chores struct {
	tasks                                               [role.Tasks]atomic.Bool
	lookUp, probe, recheck, report, recall, handToHosts atomic.Bool
}

// A chore that fails pauses for a time that doubles from firstRetry to lastRetry.
const firstRetry, lastRetry = 100 * time.Millisecond, 10 * time.Second

// once runs a job in the background, unless running says that one of its kind is.
func (s *Strand) once(running *atomic.Bool, job func(context.Context)) {
	if running.CompareAndSwap(false, true) {
		s.spawn(func() {
			defer running.Store(false)
			job(s.ctx)
		})
	}
}

// chore repeats fn until it succeeds, and then has the steward look again.
func (s *Strand) chore(running *atomic.Bool, fn func(context.Context) error) {
	if !running.CompareAndSwap(false, true) {
		return
	}
	s.spawn(func() {
		defer s.steward.Kick()
		defer running.Store(false)
		for failures := 1; !s.Removed(); failures++ {
			err := s.device.Awake(s.ctx)
			if err == nil {
				err = fn(s.ctx)
			}
			if err == nil || !task.Sleep(s.ctx, task.Backoff(failures, firstRetry, lastRetry)) {
				return
			}
			s.log.Debug("trying again", "after", err)
		}
	})
}
