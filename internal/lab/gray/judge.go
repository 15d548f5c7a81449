package gray

import (
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

const (
	// So far into a fault, payments must have their goodput again, and then their usual tail.
	goodputFrom, tailFrom = 3 * time.Second, 10 * time.Second
	// slack is how many times its calm or ideal length a wait may be.
	slack = 1.5
	// cutOffDevice is the index of the device that can't reach the leader.
	cutOffDevice = 0
)

// Target is one figure beside its bound.
type Target struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Bound string  `json:"bound"`
	Met   bool    `json:"met"`
}

func atLeast(name string, value, bound float64) Target {
	return Target{name, value, fmt.Sprint("at least ", bound), value >= bound}
}

func atMost(name string, value, bound float64) Target {
	return Target{name, value, fmt.Sprint("at most ", bound), value <= bound}
}

// Waits is what some of the payers saw.
type Waits struct {
	Calm    load.Summary `json:"calm"`
	From3s  load.Summary `json:"from_3s"`
	From10s load.Summary `json:"from_10s"`
	// RecoveredS runs from the start of the fault, and is its whole length if Recovered is false.
	RecoveredS float64 `json:"recovered_s"`
	Recovered  bool    `json:"recovered"`
	// Refused counts the payments during the fault that had any try refused.
	Refused int `json:"refused"`
}

func waitsOf(records []load.Record, calm, fault load.Window) Waits {
	from := func(into time.Duration) load.Summary {
		return load.Summarize(records, load.Window{From: fault.From.Add(min(into, fault.To.Sub(fault.From))), To: fault.To})
	}
	w := Waits{Calm: load.Summarize(records, calm), From3s: from(goodputFrom), From10s: from(tailFrom)}
	w.RecoveredS, w.Recovered = load.Recovery(records, fault, w.Calm.P50Ms)
	for _, r := range records {
		if r.Refusals > 0 && r.Start >= fault.From.UnixNano() {
			w.Refused++
		}
	}
	return w
}

func (w Waits) tailRatio() float64 { return load.Ratio(w.From10s.P99Ms, w.Calm.P99Ms) }

// judge sets the trial's figures against the targets of its case. A hop is the round trip between two voters.
func (t *Trial) judge(hop time.Duration) {
	switch t.victim {
	case allVoters:
		t.Targets = []Target{atMost("elections", float64(t.Elections), 0), atMost("refused", float64(t.Busy.Refused+t.Quiet.Refused), 0)}
	case cutOff:
		t.Targets = []Target{
			atLeast("member_goodput", t.Member.From3s.GoodputShare, load.Sustained),
			atMost("member_added_hops", load.Ratio(milliseconds(t.Member.From3s.P50Ms-t.Member.Calm.P50Ms), hop), slack),
		}
	default:
		t.Targets = []Target{
			atLeast("busy_goodput", t.Busy.From3s.GoodputShare, load.Sustained),
			atLeast("quiet_goodput", t.Quiet.From3s.GoodputShare, load.Sustained),
			atMost("busy_p99_ratio", t.Busy.tailRatio(), slack),
			atMost("quiet_p99_ratio", t.Quiet.tailRatio(), slack),
			// A fault that ends too soon to show a tail meets nothing.
			atLeast("tail_samples", float64(min(t.Busy.From10s.Offered, t.Quiet.From10s.Offered)), 100),
		}
	}
	if t.victim == control {
		t.Targets = append(t.Targets, atMost("recovered_s", max(t.Busy.RecoveredS, t.Quiet.RecoveredS), 0))
	}
	t.Met = !slices.ContainsFunc(t.Targets, func(target Target) bool { return !target.Met })
}
