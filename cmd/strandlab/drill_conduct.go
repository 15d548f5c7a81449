package main

import (
	"context"
	"log"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// notice is the time that the parts have to hear of a stage.
	notice = time.Second
	// A rest lasts until the network has recovered, but for at most mostRests times its least length.
	mostRests = 3
	// In the lull after such a rest, nothing is offered. That ends a collapse which the usual load would sustain.
	lullStage = "lull"
)

// conducting is the conductor's side of the phases.
type conducting struct {
	*drill
	c      *crowd.Conductor
	result *drillResult
	// calm says that the network had recovered by the end of the last stage.
	calm bool
	// wasCalm says that it had at some time. Otherwise the usual load is too much for it, and no rest would help.
	wasCalm bool
}

func (n *conducting) note(calm bool) { n.calm, n.wasCalm = calm, n.wasCalm || calm }

// conductPhases adds each phase's figures to r, and then calls after with what happened during it.
func (d *drill) conductPhases(ctx context.Context, c *crowd.Conductor, start time.Time, r *drillResult, after func(phase, crowd.Outcome) error) error {
	r.describe(d, c, start)
	leave, err := c.TakeCores(ctx)
	if err != nil {
		return err
	}
	defer leave()
	n := &conducting{drill: d, c: c, result: r}
	warmup := crowd.Stage{Name: "warmup", Window: load.Window{From: start, To: start.Add(d.warmup)}}
	if err := n.announce(ctx, warmup); err != nil {
		return err
	}
	ahead, err := n.arrange(ctx, d.phases, warmup.To)
	if err != nil {
		return err
	}
	if err := n.warmUp(ctx, warmup); err != nil {
		return err
	}
	for i := range d.phases {
		if len(ahead) == 0 {
			if ahead, err = n.arrange(ctx, d.phases[i:], time.Now().Add(notice)); err != nil {
				return err
			}
		}
		during, err := n.measure(ctx, ahead[0], i == len(d.phases)-1)
		if err == nil {
			err = after(ahead[0], during)
		}
		if ahead = ahead[1:]; err != nil {
			return err
		}
	}
	r.Seconds.Phases = secondsSince(start)
	return c.EndStages(ctx)
}

func (n *conducting) announce(ctx context.Context, s crowd.Stage) error {
	if time.Until(s.From) > 0 {
		time.AfterFunc(time.Until(s.From), func() { log.Print("phase: ", s.Name) })
	}
	return n.c.Announce(ctx, s)
}

// arrange announces phases and sets their faults up, as far as the first that needs a rest.
func (n *conducting) arrange(ctx context.Context, names []string, from time.Time) (phases []phase, err error) {
	for _, name := range names {
		p := n.phaseAfter(name, from)
		if err := n.announce(ctx, p.Stage); err != nil {
			return nil, err
		}
		for role, fault := range p.breakdown {
			if err := n.c.Disturb(ctx, victim(n.c.Layout, role), fault, p.Window); err != nil {
				return nil, err
			}
		}
		if phases, from = append(phases, p), p.To; p.rest > 0 {
			break
		}
	}
	return phases, nil
}

func (n *conducting) warmUp(ctx context.Context, s crowd.Stage) error {
	outcome, err := n.c.Interim(ctx, s)
	if err != nil {
		return err
	}
	records := outcome.Select(isLive)
	calm := load.Summarize(records, load.Window{From: s.From.Add(n.warmup / 3), To: s.To})
	n.result.CalmP50Ms, n.result.CalmP99Ms = calm.P50Ms, calm.P99Ms
	_, recovered := load.Recovery(records, s.Window, calm.P50Ms)
	n.note(recovered)
	log.Printf("the warm-up ended with a p99 of %.0f ms", calm.P99Ms)
	return nil
}

// measure logs a phase's figures as soon as it and its rest are over, in case the run never is.
func (n *conducting) measure(ctx context.Context, p phase, isLast bool) (crowd.Outcome, error) {
	r := n.result
	during, err := n.c.Interim(ctx, p.Stage)
	if err != nil {
		return during, err
	}
	r.LoadAverage = max(r.LoadAverage, rig.LoadAverage())
	result := n.sumUp(n.c, p, during)
	if result.Tainted = !n.calm; p.Name == steadyPhase {
		r.CalmP50Ms, r.CalmP99Ms = min(r.CalmP50Ms, result.All.P50Ms), min(r.CalmP99Ms, result.All.P99Ms)
	}
	// A fault lasts the whole phase, so the network must get over it meanwhile. An overload must end first.
	result.RecoveredS, result.Recovered = load.Recovery(during.Select(p.counts(n.c)), p.Window, r.CalmP50Ms)
	if n.note(result.Recovered); p.rest > 0 {
		err = n.awaitRecovery(ctx, p, &result)
	}
	if err == nil && p.rest > 0 && !n.calm && n.wasCalm && !isLast {
		result.Lulled, err = true, n.lull(ctx, p)
	}
	r.add(result)
	log.Print(result)
	logJSON("not yet audited", result)
	return during, err
}

// judge returns the payments of a stage at the usual load, and how long those took to be as in the calm.
func (n *conducting) judge(ctx context.Context, p phase, w load.Window) (records []load.Record, recoveredS float64, err error) {
	s := crowd.Stage{Name: p.Name + "-rest", Window: w}
	if err := n.announce(ctx, s); err != nil {
		return nil, 0, err
	}
	outcome, err := n.c.Interim(ctx, s)
	records = outcome.Select(p.counts(n.c))
	recoveredS, recovered := load.Recovery(records, w, n.result.CalmP50Ms)
	n.note(recovered)
	return records, recoveredS, err
}

func (n *conducting) awaitRecovery(ctx context.Context, p phase, result *phaseResult) error {
	longest := p.After(mostRests * p.rest)
	for w := p.After(p.rest); ; w.To = timing.Earlier(time.Now(), longest.To) {
		records, seconds, err := n.judge(ctx, p, w)
		if result.Rest, result.RestedS = load.Summarize(records, p.After(p.rest)), load.Ratio(w.Seconds(), 1); p.multiple > 1 {
			result.RecoveredS, result.Recovered = seconds, n.calm
		}
		if err != nil || n.calm || !n.wasCalm || w.To.Equal(longest.To) {
			return err
		}
	}
}

func (n *conducting) lull(ctx context.Context, p phase) error {
	from := time.Now().Add(notice)
	s := crowd.Stage{Name: lullStage, Window: load.Window{From: from, To: from.Add(p.rest)}}
	if err := n.announce(ctx, s); err != nil {
		return err
	}
	_, _, err := n.judge(ctx, p, s.After(p.rest))
	return err
}
