package cli

import (
	"context"
	"os"
	"sync/atomic"
	"time"
)

// shiftedClock returns a wall clock that is wrong by the duration in a file, which may change. Fault tests use it to
// give one process a bad clock, which the system's own clock can't do.
func shiftedClock(ctx context.Context, path string) func() time.Time {
	var offset atomic.Int64
	load := func() {
		text, _ := os.ReadFile(path) // a missing or empty file means no shift
		d, _ := time.ParseDuration(clean(string(text)))
		offset.Store(int64(d))
	}
	load()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			if ctx.Err() != nil {
				return
			}
			load()
		}
	}()
	return func() time.Time { return time.Now().Round(0).Add(time.Duration(offset.Load())) }
}
