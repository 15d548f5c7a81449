package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
)

const (
	steadyPhase      = "steady"
	herdPhase        = "herd"
	stormPhase       = "storm"
	relayDeathPhase  = "relay-death"
	relayCrawlPhase  = "relay-crawl"
	bothDiePhase     = "both-die"
	serverDeathPhase = "server-death"
)

// breakdown gives the fault of the last part of some roles.
type breakdown map[crowd.Role]crowd.Fault

func victim(l crowd.Layout, role crowd.Role) crowd.PartID {
	parts := l.Parts(role)
	return parts[len(parts)-1]
}

var breakdowns = map[string]breakdown{
	relayDeathPhase:  {crowd.Relay: crowd.Silence},
	relayCrawlPhase:  {crowd.Relay: crowd.Crawl},
	"relay-flap":     {crowd.Relay: crowd.Flap},
	serverDeathPhase: {crowd.Storage: crowd.Silence},
	"server-crawl":   {crowd.Storage: crowd.Crawl},
	bothDiePhase:     {crowd.Relay: crowd.Silence, crowd.Storage: crowd.Silence},
}

func (d *drill) phaseNames() string {
	names := slices.Concat([]string{steadyPhase}, d.ownPhases, slices.Sorted(maps.Keys(breakdowns)))
	return strings.Join(names, ", ") + ", or xN for N times the load, up to 100"
}

// phase is one event, under a multiple of the usual load, with the usual load before and after it.
type phase struct {
	crowd.Stage
	multiple float64
	breakdown
	// In the gathering before a relay dies, all devices whose home it is come online.
	gathering load.Window
	rest      crowd.Stage
}

// schedule is a whole run's load, which every process works out for itself.
type schedule struct {
	load.Window
	warmup crowd.Stage
	phases []phase
}

func (d *drill) schedule(start time.Time) (schedule, error) {
	s := schedule{Window: load.Window{From: start, To: start}}
	next := func(length time.Duration) load.Window {
		w := s.After(length)
		s.To = w.To
		return w
	}
	s.warmup = crowd.Stage{Name: "warmup", Window: next(d.warmup)}
	for i, name := range d.phases {
		p, length, rest := phase{multiple: 1, breakdown: breakdowns[name]}, d.phase, d.rest
		switch name {
		case steadyPhase:
			rest = 0
		case relayDeathPhase:
			p.gathering = next(d.rest / 2)
		case stormPhase:
			if length *= 2; slices.Index(d.phases, name) < i {
				return s, errors.New("a run has one storm at most")
			}
		}
		if name != steadyPhase && p.breakdown == nil && !slices.Contains(d.ownPhases, name) {
			number, isMultiple := strings.CutPrefix(name, "x")
			if p.multiple, _ = strconv.ParseFloat(number, 64); !isMultiple || !(1 < p.multiple && p.multiple <= 100) {
				return s, fmt.Errorf("no phase %q: use %s", name, d.phaseNames())
			}
		}
		p.Stage = crowd.Stage{Name: name, Window: next(length)}
		p.rest = crowd.Stage{Name: name + "-rest", Window: next(rest)}
		s.phases = append(s.phases, p)
	}
	return s, nil
}

func (s schedule) stages() []crowd.Stage {
	stages := []crowd.Stage{s.warmup}
	for _, p := range s.phases {
		if stages = append(stages, p.Stage); p.rest.Seconds() > 0 {
			stages = append(stages, p.rest)
		}
	}
	return stages
}

// arrange sets the faults up, and has each stage logged as it begins.
func (s schedule) arrange(ctx context.Context, c *crowd.Conductor) error {
	for _, stage := range s.stages() {
		time.AfterFunc(time.Until(stage.From), func() { log.Print("phase: ", stage.Name) })
	}
	for _, p := range s.phases {
		for role, fault := range p.breakdown {
			if err := c.Disturb(ctx, victim(c.Layout, role), fault, p.Window); err != nil {
				return err
			}
		}
	}
	return nil
}

// strikes reports whether the phase takes one of a strand's servers away.
func (p phase) strikes(c *crowd.Conductor, strand int) bool {
	return p.breakdown[crowd.Storage] != "" && slices.ContainsFunc(c.Plan.Strands[strand].Servers, func(server int) bool {
		return c.Layout.PartOf(crowd.Storage, server) == victim(c.Layout, crowd.Storage)
	})
}

func isLive(_ int, r load.Record) bool { return r.Class != crowd.Queued }

// counts selects the payments by which a phase is judged. With a server dead and a laptop shut, a strand rightly refuses all.
func (p phase) counts(c *crowd.Conductor) func(int, load.Record) bool {
	return func(strand int, r load.Record) bool {
		return isLive(strand, r) && (!c.Plan.Strands[strand].Laptop || !p.strikes(c, strand))
	}
}
