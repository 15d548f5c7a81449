package gray

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

func TestEachCaseIsHeldToItsOwnTargets(t *testing.T) {
	const ms, s = time.Millisecond, time.Second
	calm := load.Window{To: time.Unix(100, 0)}.After(10 * s)
	fault := calm.After(30 * s)
	for name, c := range map[string]struct {
		victim string
		// Payments wait 100 ms, and this long for the first part of the fault.
		wait, part time.Duration
		refusals   int
		elections  int64
		missed     []string
	}{
		"a quick handover":       {victim: leader, wait: 2 * s, part: 3 * s, elections: 1},
		"a late handover":        {victim: leader, wait: 2 * s, part: 4 * s, missed: []string{"busy_goodput", "quiet_goodput"}},
		"a lasting tail":         {victim: relay, wait: 160 * ms, part: 11 * s, missed: []string{"busy_p99_ratio", "quiet_p99_ratio"}},
		"all slow":               {victim: allVoters, wait: 500 * ms, part: 30 * s},
		"all slow, and restless": {victim: allVoters, wait: 500 * ms, part: s, refusals: 1, elections: 1, missed: []string{"elections", "refused"}},
		"one hop":                {victim: cutOff, wait: 140 * ms, part: 30 * s},
		"two hops":               {victim: cutOff, wait: 180 * ms, part: 30 * s, missed: []string{"member_added_hops"}},
		"a steady control":       {victim: control},
		"an unsteady control":    {victim: control, wait: 200 * ms, part: 5 * s, missed: []string{"recovered_s"}},
	} {
		var records []load.Record
		for at := calm.From; at.Before(fault.To); at = at.Add(10 * ms) {
			r := load.Record{Start: at.UnixNano(), End: at.Add(100 * ms).UnixNano(), Outcome: load.Committed}
			if into := at.Sub(fault.From); into >= 0 && into < c.part {
				r.End, r.Refusals = at.Add(c.wait).UnixNano(), c.refusals
			}
			records = append(records, r)
		}
		w := waitsOf(records, calm, fault)
		trial := Trial{Fault: Fault{victim: c.victim}, Busy: w, Quiet: w, Member: w, Elections: c.elections}
		trial.judge(40 * ms)
		var missed []string
		for _, target := range trial.Targets {
			if !target.Met {
				missed = append(missed, target.Name)
			}
		}
		if !slices.Equal(missed, c.missed) || trial.Met != (missed == nil) {
			t.Errorf("%s: met %v, and missed %v", name, trial.Met, missed)
		}
	}
}
