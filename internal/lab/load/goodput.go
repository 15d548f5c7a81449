package load

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Sustained is the share of goodput at which a network is keeping up.
	Sustained = 0.99

	goodWait   = time.Second
	promptShed = 500 * time.Millisecond

	recoveryWindow, recoveryStep = 5 * time.Second, 250 * time.Millisecond
	recoveredMedianRatio         = 1.5
)

// Good reports whether a payment counts as goodput: it was committed or declined within a second.
func (r Record) Good() bool { return r.Answered() && r.Wait() <= goodWait }

// Recovery returns how many seconds into w it took until every later five had sustained goodput, and a median near the calm one.
// If w ended first, it returns w's length and false.
func Recovery(records []Record, w Window, calmP50Ms float64) (seconds float64, recovered bool) {
	records = slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !w.holds(r.Start) })
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Start, b.Start) })
	indexAt := func(moment time.Time) int {
		i, _ := slices.BinarySearchFunc(records, moment.UnixNano(), func(r Record, t int64) int { return cmp.Compare(r.Start, t) })
		return i
	}
	seconds, length := w.Seconds(), min(recoveryWindow, w.To.Sub(w.From))
	for from := w.To.Add(-length); !from.Before(w.From); from = from.Add(-recoveryStep) {
		span := Window{from, from.Add(length)}
		s := Summarize(records[indexAt(span.From):indexAt(span.To)], span)
		if s.Offered > 0 && (s.GoodputShare < Sustained || s.P50Ms > recoveredMedianRatio*calmP50Ms) {
			break
		}
		seconds, recovered = from.Sub(w.From).Seconds(), true
	}
	return seconds, recovered
}
