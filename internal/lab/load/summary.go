package load

import (
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Summary gives the figures of the payments that were offered in one window.
type Summary struct {
	Offered       int     `json:"offered"`
	AnsweredShare float64 `json:"answered_share"`
	DeclinedShare float64 `json:"declined_share"`
	// The rates count answers that came in the window, so a backlog that drains afterwards adds nothing.
	AnsweredPerS float64 `json:"answered_per_s"`
	CommitsPerS  float64 `json:"commits_per_s"`
	// Goodput is the payments answered within a second. Its rate goes by when they were offered.
	GoodputShare float64 `json:"goodput_share"`
	GoodputPerS  float64 `json:"goodput_per_s"`
	// ShedShare is, of the other payments, those whose first try was refused as overloaded within half a second.
	ShedShare float64 `json:"shed_share,omitempty"`
	// LateRefusals counts those whose first try was refused later than that.
	LateRefusals      int     `json:"late_refusals,omitempty"`
	RepeatsPerPayment float64 `json:"repeats_per_payment,omitempty"`
	// A miss counts as having waited at least Patience.
	P50Ms           float64              `json:"p50_ms"`
	P90Ms           float64              `json:"p90_ms"`
	P99Ms           float64              `json:"p99_ms"`
	MaxMs           float64              `json:"max_ms"`
	AbortsPerCommit float64              `json:"aborts_per_commit"`
	Misses          map[failure.Code]int `json:"misses,omitempty"`
}

// Summarize computes the figures for a window.
func Summarize(records []Record, w Window) Summary {
	s := Summary{Misses: map[failure.Code]int{}}
	var waits Durations
	var offered, ended [Unknown + 1]int
	var aborts, repeats, good, shed int
	for _, r := range records {
		if w.holds(r.End) {
			ended[r.Outcome]++
		}
		if !w.holds(r.Start) {
			continue
		}
		offered[r.Outcome]++
		aborts, repeats = aborts+r.Aborts, repeats+r.Repeats
		switch {
		case r.Good():
			good++
		case 0 < r.ShedAfter && r.ShedAfter <= promptShed:
			shed++
		case r.ShedAfter > 0:
			s.LateRefusals++
		}
		waits = append(waits, r.Wait())
		if !r.Answered() {
			s.Misses[r.Code]++
		}
	}
	s.Offered = len(waits)
	s.AnsweredShare = Ratio(offered[Committed]+offered[Declined], s.Offered)
	s.DeclinedShare = Ratio(offered[Declined], s.Offered)
	s.AnsweredPerS = Ratio(float64(ended[Committed]+ended[Declined]), w.Seconds())
	s.CommitsPerS = Ratio(float64(ended[Committed]), w.Seconds())
	s.GoodputShare, s.GoodputPerS = Ratio(good, s.Offered), Ratio(float64(good), w.Seconds())
	s.ShedShare, s.RepeatsPerPayment = Ratio(shed, s.Offered-good), Ratio(repeats, s.Offered)
	s.P50Ms, s.P90Ms, s.P99Ms, s.MaxMs = waits.Ms(0.5), waits.Ms(0.9), waits.Ms(0.99), waits.Ms(1)
	s.AbortsPerCommit = Ratio(aborts, max(offered[Committed], 1))
	return s
}

// Wait is how long the payer waited from the intended start, and at least Patience for a miss.
func (r Record) Wait() time.Duration {
	if r.Answered() {
		return time.Duration(r.End - r.Start)
	}
	return max(time.Duration(r.End-r.Start), Patience)
}

// WorstMemberShare returns the commits of the member with the fewest, as a share of the mean.
func WorstMemberShare(records []Record, w Window, members int) float64 {
	commits, total := make([]int, members+1), 0
	for _, r := range records {
		if w.holds(r.Start) && r.Outcome == Committed {
			commits[r.Payer]++
			total++
		}
	}
	return Ratio(slices.Min(commits[1:])*members, total)
}

// WorstPayeeShare returns the share answered of the payments to the payee for whom it is least.
func WorstPayeeShare(records []Record, w Window) float64 {
	offered, answered := map[int]int{}, map[int]int{}
	for _, r := range records {
		if w.holds(r.Start) {
			offered[r.Payee]++
			if r.Answered() {
				answered[r.Payee]++
			}
		}
	}
	worst := 1.0
	for payee, n := range offered {
		worst = min(worst, Ratio(answered[payee], n))
	}
	return worst
}

// Durations is a set of samples.
type Durations []time.Duration

// Ms sorts the samples, and returns the least that the given share of them don't exceed, in milliseconds.
func (d Durations) Ms(share float64) float64 {
	if len(d) == 0 {
		return 0
	}
	slices.Sort(d)
	rank := max(int(math.Ceil(share*float64(len(d)))), 1)
	return float64(d[rank-1].Microseconds()/100) / 10
}

// Ratio returns a/b to four decimals, or 0 if b is.
func Ratio[T ~int | ~int64 | ~float64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(float64(a)/float64(b)*1e4) / 1e4
}
