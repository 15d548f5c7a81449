package pool

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// DefaultReplaceAfter outlasts a reboot or an upgrade.
	DefaultReplaceAfter              = 10 * time.Minute
	minReplaceAfter, maxReplaceAfter = time.Second, 30 * 24 * time.Hour
	// missedReports is how many a host may miss before it counts as silent.
	missedReports = 3
	// A host is slow if it lags slowFactor times as much as the median one, and by leastSlowness more.
	slowFactor, leastSlowness = 4, 250 * time.Millisecond
	// maxFailures is the count at which a host's probation stops doubling.
	maxFailures = 7
)

// CheckReplaceAfter reports whether a pool can have this [Table.ReplaceAfter].
func CheckReplaceAfter(d time.Duration) error {
	if d < minReplaceAfter || d > maxReplaceAfter {
		return failure.New(failure.Invalid, "a pool replaces a host after at least a second, and at most 30 days")
	}
	return nil
}

// Health is what the reports have shown of a host. Its durations are in the pool's own time: see [Table.Report].
type Health struct {
	// Silence is the time since its last report.
	Silence time.Duration
	// Trouble grows while the host is silent or slow, and shrinks while it is well. So one that is mostly away fails too.
	Trouble time.Duration
	// Failed says that its guests are to be moved. It lasts until the host is well again.
	Failed bool
	// Probation is how long it must yet be well before it takes its share again. That doubles with each of its Failures,
	// so a host that comes and goes is refilled ever more rarely.
	Probation time.Duration
	Failures  int
}

// State is a host's condition, in a word.
type State string

// The states.
const (
	OK State = "ok"
	// Silent and Slow hosts keep their guests for now, and get no more.
	Silent State = "silent"
	Slow   State = "slow"
	// Failed and Draining hosts are being emptied.
	Failed   State = "failed"
	Draining State = "draining"
	// A Recovering host has failed and come back. It gets a guest only if no other can take that.
	Recovering State = "recovering"
)

// State returns a host's condition.
func (t *Table) State(h *Host) State {
	switch {
	case h.Failed:
		return Failed
	case h.Draining:
		return Draining
	case t.silent(h):
		return Silent
	case t.slow(h):
		return Slow
	case h.Probation > 0:
		return Recovering
	default:
		return OK
	}
}

// ReportEvery is the longest pause between a host's reports.
func (t *Table) ReportEvery() time.Duration {
	return min(max(t.ReplaceAfter/10, 500*time.Millisecond), 30*time.Second)
}

func (t *Table) silent(h *Host) bool { return h.Silence > missedReports*t.ReportEvery() }

// slow judges by comparison, so if all hosts are slow then none is.
func (t *Table) slow(h *Host) bool {
	if h.Lag <= leastSlowness {
		return false
	}
	lags := []time.Duration{h.Lag}
	for _, other := range t.where(func(other *Host) bool { return other != h && !t.silent(other) }) {
		lags = append(lags, other.Lag)
	}
	slices.Sort(lags)
	median := lags[len(lags)/2]
	return h.Lag > max(slowFactor*median, median+leastSlowness)
}

// Well reports whether a host is neither silent nor slow. h is nil for one that has left the pool.
func (t *Table) Well(h *Host) bool { return h != nil && !t.silent(h) && !t.slow(h) }

// unwanted reports whether a host is to be emptied. h is nil for one that has left the pool.
func unwanted(h *Host) bool { return h == nil || h.Failed || h.Draining }

// WithDead returns the table for a guest to which a host is as good as dead, however well it serves others.
func (t *Table) WithDead(d ids.Device) *Table {
	t = t.Clone()
	if h := t.Host(d); h != nil {
		h.Failed, h.Silence = true, maxReplaceAfter
	}
	return t
}

// Paused reports whether too many hosts are in trouble at once for any of them to be taken for failed. That is more
// likely a partition than so many deaths, and moving all their guests would swamp the rest.
func (t *Table) Paused() bool {
	serving := t.count(func(h *Host) bool { return !unwanted(h) })
	troubled := t.count(func(h *Host) bool { return !unwanted(h) && !t.Well(h) })
	return troubled > 1 && (troubled > max(2, serving/4) || 2*troubled >= serving)
}

// Report takes the load of one of t's hosts, at the leader's time.
//
// The pool's own time advances only here, and by no more than the pause between reports. So it stands still while the
// pool has no majority, and no host is blamed for that, nor for a clock that jumps.
func (t *Table) Report(from *Host, load Load, now time.Time) {
	now = time.UnixMilli(now.UnixMilli()).UTC() // as it is stored
	passed := min(max(now.Sub(t.Reported), 0), t.ReportEvery())
	t.Reported = now
	limit := max(t.ReplaceAfter-missedReports*t.ReportEvery(), 2*t.ReportEvery())
	for i := range t.Hosts {
		t.Hosts[i].Silence += passed
	}
	wasPaused := t.Paused()
	for i := range t.Hosts {
		if h := &t.Hosts[i]; t.Well(h) {
			h.Trouble, h.Probation = max(h.Trouble-passed, 0), max(h.Probation-passed, 0)
		} else if !wasPaused { // or the last to return from a partition would fail as the first did
			h.Trouble = min(h.Trouble+passed, limit)
		}
	}
	from.Silence, from.Load = 0, load
	paused := t.Paused()
	for i := range t.Hosts {
		switch h := &t.Hosts[i]; {
		case t.Well(h):
			h.Failed = false
		case h.Failed || paused:
		case h.Trouble == limit:
			if h.Probation == 0 {
				h.Failures = min(h.Failures+1, maxFailures)
			}
			h.Failed, h.Probation = true, task.Backoff(h.Failures, t.ReplaceAfter, maxReplaceAfter)
		}
	}
}
