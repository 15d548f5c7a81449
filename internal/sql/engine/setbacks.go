package engine

import (
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// A savepoint can't contain every failure of a request. OR ROLLBACK ends SQLite's whole transaction, and a script has no
// savepoints, which would slow each of its statements. So the request runs again from its start, and this time leaves out
// what is known to fail. It has the same state, time and seed, so all that comes before that happens as it did.

// maxSetbacks bounds the further runs of one request. Beyond it, the last failure rejects all of the request.
const maxSetbacks = 16

// setback is such a failure. It is the error of the run that meets it.
type setback struct {
	action int
	err    error
	// keep counts the steps of a script that are to run, and inside says that it failed within a transaction of its own.
	keep   int
	inside bool
	// took is how much of its budget the run had used.
	took time.Duration
}

func (s *setback) Error() string { return s.err.Error() }

// aroundSetbacks runs a program until it meets no new setback. All those runs share one budget.
// It also runs one again that has met a [slowErasureError].
func aroundSetbacks(b Budget, run func(Budget, []setback) Outcome) Outcome {
	var known []setback
	for {
		o := run(b, known)
		if slow, ok := errors.AsType[slowErasureError](o.Err); ok {
			b.SlowErasures = append(slices.Clip(b.SlowErasures), string(slow))
			continue
		}
		o.SlowErasures = b.SlowErasures
		met, ok := errors.AsType[*setback](o.Err)
		if !ok {
			return o
		}
		if len(known) == maxSetbacks {
			return Outcome{Err: failure.AtStatement(met.err, 0)}
		}
		known = append(known, *met)
		for _, limit := range []*time.Duration{&b.Time, &b.SchemaTime, &b.Elapsed} {
			if *limit > 0 { // zero is no bound
				*limit = max(*limit-met.took, time.Millisecond)
			}
		}
	}
}

// used returns the time that counts against the present run's limit, if it has one.
func (w *watchdog) used() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.limit == 0 {
		return 0
	}
	return w.stopwatch.read().Round(time.Millisecond)
}
