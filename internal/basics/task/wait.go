package task

import (
	"context"
	"math/rand/v2"
	"time"
)

// Until waits for done to hold, looking again after each Broadcast.
func (s *Signal) Until(ctx context.Context, done func() bool) error {
	for {
		changed := s.Next()
		if done() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Sleep waits for d, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Backoff returns the pause after a number of failures in a row: first, doubling up to longest.
func Backoff(failures int, first, longest time.Duration) time.Duration {
	return min(first<<min(max(failures-1, 0), 20), longest)
}

// Retry waits before another try, and reports false if ctx ended first. It takes a random part of up to a half off
// [Backoff], so that those who failed together don't try again together.
func Retry(ctx context.Context, failures int, first, longest time.Duration) bool {
	pause := Backoff(failures, first, longest)
	return Sleep(ctx, pause-rand.N(pause/2+1))
}

// OnGrid lengthens a wait to end at a multiple of step. Waking an idle process costs more than most timers' work,
// and timers on one grid share that cost.
func OnGrid(wait, step time.Duration) time.Duration {
	end := time.Now().Add(wait)
	return wait + end.Add(step-1).Truncate(step).Sub(end.Round(0))
}

// Earlier returns the earlier of two times.
func Earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
