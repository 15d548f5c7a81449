package main

import (
	"errors"
	"fmt"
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
	barePhase        = "bare" // is steady with no accounts, and so shows what those cost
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
	names := slices.Concat([]string{steadyPhase, barePhase}, d.ownPhases, slices.Sorted(maps.Keys(breakdowns)))
	return strings.Join(names, ", ") + ", or xN for N times the load, up to 100"
}

// phase is one event, under a multiple of the usual load, with the usual load before and after it.
type phase struct {
	crowd.Stage
	multiple float64
	breakdown
	// In the gathering before a relay dies, all devices whose home it is come online.
	gathering load.Window
	// rest is the least time until the next phase.
	rest time.Duration
}

// phaseAt returns the phase that has a name and begins at a moment.
func (d *drill) phaseAt(name string, from time.Time) (phase, error) {
	p, length := phase{multiple: 1, breakdown: breakdowns[name], rest: d.rest, gathering: load.Window{From: from, To: from}}, d.phase
	switch {
	case name == steadyPhase || name == barePhase:
		p.rest = 0
	case name == relayDeathPhase:
		p.gathering.From = from.Add(-d.rest / 2)
	case p.breakdown == nil && !slices.Contains(d.ownPhases, name):
		number, isMultiple := strings.CutPrefix(name, "x")
		if p.multiple, _ = strconv.ParseFloat(number, 64); !isMultiple || !(1 < p.multiple && p.multiple <= 100) {
			return p, fmt.Errorf("no phase %q: use %s", name, d.phaseNames())
		}
	case name == stormPhase:
		length *= 2
	}
	p.Stage = crowd.Stage{Name: name, Window: load.Window{From: from, To: from.Add(length)}, Accounted: name != barePhase}
	return p, nil
}

// phaseAfter is phaseAt for a phase whose gathering begins at a moment.
func (d *drill) phaseAfter(name string, moment time.Time) phase {
	p, _ := d.phaseAt(name, moment) // the flags have been checked
	p, _ = d.phaseAt(name, moment.Add(moment.Sub(p.gathering.From)))
	return p
}

func (d *drill) checkPhases() error {
	for i, name := range d.phases {
		if _, err := d.phaseAt(name, time.Time{}); err != nil {
			return err
		}
		if name == stormPhase && slices.Index(d.phases, name) < i {
			return errors.New("a run has one storm at most")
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
