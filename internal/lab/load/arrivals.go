package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Window is a span of time that includes From but not To.
type Window struct{ From, To time.Time }

// After returns the window of the given length that starts where w ends.
func (w Window) After(length time.Duration) Window { return Window{w.To, w.To.Add(length)} }

// Seconds is the window's length.
func (w Window) Seconds() float64 { return w.To.Sub(w.From).Seconds() }

func (w Window) holds(unixNano int64) bool {
	return w.From.UnixNano() <= unixNano && unixNano < w.To.UnixNano()
}

// SleepUntil waits for a moment, and reports false if ctx ends first.
func SleepUntil(ctx context.Context, moment time.Time) bool {
	if wait := time.Until(moment); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// OpenLoop offers work at random moments of a window, at a mean rate a second, however slowly it is answered.
// draw is called for each arrival in turn, and the job that it returns runs in its own goroutine.
// Jobs must give up in bounded time, which bounds their number. OpenLoop returns when all have.
func OpenLoop(ctx context.Context, random *rand.Rand, w Window, rate float64, draw func(start time.Time) (job func())) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	for offset := random.ExpFloat64() / rate; offset < w.Seconds(); offset += random.ExpFloat64() / rate {
		start := w.From.Add(time.Duration(offset * float64(time.Second)))
		if !SleepUntil(ctx, start) {
			return
		}
		jobs.Go(draw(start))
	}
}

// Journal collects records from many goroutines.
type Journal struct {
	mu      sync.Mutex
	records []Record
}

// Add appends records.
func (j *Journal) Add(records ...Record) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.records = append(j.records, records...)
}

// Records returns what has been added so far.
func (j *Journal) Records() []Record {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Clip(j.records)
}
