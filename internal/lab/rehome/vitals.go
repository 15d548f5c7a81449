package rehome

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// span is the length of each step of the timeline, and so the time over which a survivor's cores are judged.
	span = 5 * time.Second
	// lastLook is how long before its failure the victim reports.
	lastLook = 500 * time.Millisecond
)

var victimPart = crowd.PartID{Role: crowd.Relay, Index: victim}

// Vitals say how hard a process worked in one span, or the worst of a role's processes.
type Vitals struct {
	Cores float64 `json:"cores"`
	// LateMs is the latest that a timer fired, which shows a process starved of cores.
	LateMs int64 `json:"late_ms"`
	// Overflows counts the packets that full UDP sockets dropped, on the whole machine.
	Overflows int64 `json:"overflows,omitempty"`
	// Counts are a relay's: see [relayCounts]. A role's are summed.
	Counts map[string]int `json:"counts,omitempty"`
}

func (v *Vitals) add(other Vitals) {
	v.Cores, v.LateMs, v.Overflows = max(v.Cores, other.Cores), max(v.LateMs, other.LateMs), max(v.Overflows, other.Overflows)
	for name, n := range other.Counts {
		if v.Counts == nil {
			v.Counts = map[string]int{}
		}
		v.Counts[name] += n
	}
}

// Step is one span of the load.
type Step struct {
	// FromS is in seconds after the failure.
	FromS         float64 `json:"from_s"`
	AnsweredShare float64 `json:"answered_share"`
	P50Ms         float64 `json:"p50_ms"`
	Victim        Vitals  `json:"victim,omitzero"`
	Survivors     Vitals  `json:"survivors"`
	Storage       Vitals  `json:"storage"`
	Devices       Vitals  `json:"devices"`
}

func spans(w load.Window) (all []load.Window) {
	for s := (load.Window{To: w.From}).After(span); !s.To.After(w.To); s = s.After(span) {
		all = append(all, s)
	}
	return all
}

// reportVitals watches this process for as long as the load runs, or the victim until just before it fails.
func reportVitals(ctx context.Context, p *crowd.Part, start time.Time) error {
	_, before, after := windows(start)
	watched := spans(load.Window{From: before.From, To: after.To})
	if p.ID == victimPart {
		watched = spans(before)
		watched[len(watched)-1].To = before.To.Add(-lastLook)
	}
	load.SleepUntil(ctx, before.From)
	var all []Vitals
	counts := relayCounts(p)
	for _, w := range watched {
		meter, overflows, v := rig.Meter(os.Getpid()), rig.UDPOverflows(), Vitals{}
		for due := time.Now().Add(poll); !due.After(w.To) && load.SleepUntil(ctx, due); due = time.Now().Add(poll) {
			v.LateMs = max(v.LateMs, time.Since(due).Milliseconds())
		}
		load.SleepUntil(ctx, w.To)
		v.Cores, v.Overflows, v.Counts = meter().Cores, rig.UDPOverflows()-overflows, map[string]int{}
		earlier := counts
		counts = relayCounts(p)
		for name, n := range counts {
			if n > earlier[name] {
				v.Counts[name] = n - earlier[name]
			}
		}
		all = append(all, v)
	}
	return crowd.Report(ctx, p, "vitals", all)
}

// dropped starts the names of the counts of frames that a relay chose to drop.
const dropped = "dropped"

// relayCounts returns a relay's counters, but for bytes, under names such as "hellos" and "refusals.busy".
func relayCounts(p *crowd.Part) map[string]int {
	if p.Metrics == nil {
		return nil
	}
	counts := map[string]int{}
	families, _ := p.Metrics.Gather() // the relay's collectors never fail
	for _, family := range families {
		name, counter := strings.CutSuffix(strings.TrimPrefix(family.GetName(), "strandline_relay_"), "_total")
		for _, m := range family.GetMetric() {
			labelled := []string{name}
			for _, label := range m.GetLabel() {
				labelled = append(labelled, label.GetValue())
			}
			if counter && !strings.HasSuffix(name, "bytes") {
				counts[strings.Join(labelled, ".")] = int(m.GetCounter().GetValue())
			}
		}
	}
	if _, ok := counts[dropped+".live"]; !ok {
		panic("the relay no longer counts dropped frames")
	}
	return counts
}

func watchRelay(ctx context.Context, p *crowd.Part) error {
	start, err := crowd.Await[time.Time](ctx, &p.Crowd, "met/homed")
	if err != nil {
		return err
	}
	if _, err := p.TakeCores(ctx); err != nil {
		return err
	}
	return reportVitals(ctx, p, start)
}

func watchStorage(ctx context.Context, p *crowd.Part) error {
	start, err := p.Meet(ctx, "homed")
	if err != nil {
		return err
	}
	return reportVitals(ctx, p, start)
}

// victimsVitals returns at the moment of the failure, with nothing if the victim was too starved to report by then.
func victimsVitals(ctx context.Context, c *crowd.Conductor, failure time.Time) []Vitals {
	defer load.SleepUntil(ctx, failure)
	reported := make(chan []Vitals, 1)
	go func() {
		if reports, err := crowd.Gather[[]Vitals](ctx, &c.Crowd, "vitals", []crowd.PartID{victimPart}); err == nil {
			reported <- reports[0]
		}
	}()
	select {
	case vitals := <-reported:
		return vitals
	case <-time.After(time.Until(failure)):
	case <-ctx.Done():
	}
	return nil
}

// gatherTimeline returns a step for each span of the load, without its payments' figures.
func gatherTimeline(ctx context.Context, c *crowd.Conductor, victims []Vitals) ([]Step, error) {
	parts := c.Living(crowd.Relay, crowd.Storage, crowd.Device)
	reports, err := crowd.Gather[[]Vitals](ctx, &c.Crowd, "vitals", parts)
	if err != nil {
		return nil, err
	}
	steps := make([]Step, (warmTime+afterTime)/span)
	for i := range steps {
		s := &steps[i]
		if s.FromS = (time.Duration(i)*span - warmTime).Seconds(); i < len(victims) {
			s.Victim = victims[i]
		}
		roles := map[crowd.Role]*Vitals{crowd.Relay: &s.Survivors, crowd.Storage: &s.Storage, crowd.Device: &s.Devices}
		for n, report := range reports {
			roles[parts[n].Role].add(report[i])
		}
	}
	return steps, nil
}

// droppedFrames sums what the survivors dropped for want of time.
func droppedFrames(timeline []Step) (total int) {
	for _, s := range timeline {
		for name, n := range s.Survivors.Counts {
			if strings.HasPrefix(name, dropped) {
				total += n
			}
		}
	}
	return total
}
