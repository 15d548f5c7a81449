// Package relaycost measures one relay on one core. Its devices are real network stacks with no node above them.
package relaycost

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// enough is the share that must be delivered within a second for a rate to count.
	enough = 0.99
	// The rates rise by stepUp until one fails, and the gap is then halved so many times.
	stepUp      = 1.5
	refinements = 2
	overload    = 5
)

// Scenario sizes a run.
type Scenario struct {
	Devices, Servers int
	// Extras reserve once the rates have been measured, and do nothing else.
	Extras int
	// From is the first rate of messages that is tried, and Most the highest. Those of wakings are a tenth.
	From, Most float64
	// Trial is how long each rate is offered.
	Trial time.Duration
	// Coturn first offers the traffic to and from servers to coturn.
	Coturn bool
}

// Result is a run's last line. Questions and answers both count as messages.
type Result struct {
	Reservations       int     `json:"reservations"`
	ServerMessagesPerS float64 `json:"server_messages_per_s"`
	MessagesPerS       float64 `json:"messages_per_s"`
	// CoturnMessagesPerS compares with ServerMessagesPerS.
	CoturnMessagesPerS float64 `json:"coturn_messages_per_s,omitempty"`
	// OverloadShare is what got through within a second, over MessagesPerS, when OverloadOffered times that was offered.
	OverloadShare   float64 `json:"overload_share"`
	OverloadOffered float64 `json:"overload_offered"`
	WakingsPerS     float64 `json:"wakings_per_s"`
	// MemoryMB is the relay's peak, through all of that.
	MemoryMB int64 `json:"memory_mb"`
	// Fullest is the idle relay with the extras too.
	Fullest     rig.Cost `json:"fullest,omitzero"`
	Trials      []Trial  `json:"trials"`
	LoadAverage float64  `json:"load_average"`
	rig.Verdict
}

// Run fills the relay, and finds what it can carry.
func (s *Scenario) Run(ctx context.Context, env rig.Env) (r Result, err error) {
	if encoded := os.Getenv(extrasVariable); encoded != "" {
		return r, holdExtras(ctx, env, encoded)
	}
	if s.Devices < 2 || s.Servers < 2 {
		return r, errors.New("it takes at least two devices and two servers")
	}
	core, err := spareCore()
	if err != nil {
		return r, err
	}
	if s.Coturn {
		if r.CoturnMessagesPerS, err = s.measureCoturn(ctx, env, core); err != nil {
			return r, err
		}
	}
	server, err := startRelay(ctx, env, s.Devices+s.Servers+s.Extras)
	if err != nil {
		return r, err
	}
	defer server.stop()
	pid, address := server.Process.Pid, server.address
	if err := rig.Confine(pid, core); err != nil {
		return r, err
	}
	n, err := s.connect(ctx, env, address)
	if err != nil {
		return r, err
	}
	defer n.close()
	log.Print("every device has its sessions")
	try := func(p pattern, rate float64) Trial {
		t := n.trial(ctx, server, p, rate, s.Trial)
		log.Printf("%+v", t)
		r.Trials = append(r.Trials, t)
		return t
	}
	r.ServerMessagesPerS = capacity(toServers, s.From, s.Most, try)
	r.MessagesPerS = capacity(betweenDevices, s.From, s.Most, try)
	if r.MessagesPerS > 0 {
		t := try(betweenDevices, overload*r.MessagesPerS)
		r.OverloadShare, r.OverloadOffered = load.Ratio(t.DeliveredPerS, r.MessagesPerS), load.Ratio(t.OfferedPerS, r.MessagesPerS)
	}
	r.Reservations, r.LoadAverage = s.Devices+s.Servers, rig.LoadAverage()
	if err := n.each(ctx, (*device).sleep); err != nil {
		return r, err
	}
	r.WakingsPerS = capacity(wakings, s.From/10, s.Most/10, try)
	r.MemoryMB = rig.PeakMemory(pid) / 1e6
	if wrong := n.wrong.Load(); wrong > 0 {
		r.Violate("%d messages were altered, repeated or misdelivered", wrong)
	}
	if s.Extras > 0 {
		if err := n.each(ctx, (*device).wake); err != nil {
			return r, err
		}
		r.Reservations += s.Extras
		r.Fullest, err = s.fill(ctx, env, pid, address)
	}
	return r, errors.Join(err, ctx.Err())
}

// spareCore returns a core for the relay, and confines this process to the rest.
func spareCore() (int, error) {
	cores, err := rig.Cores()
	if err != nil || len(cores) < 2 {
		return 0, errors.Join(errors.New("it takes two cores or more"), err)
	}
	// Neighbouring numbers are often two threads of one core, so the relay's neighbour stays idle if it can.
	others := cores[min(2, len(cores)-1):]
	return cores[0], rig.Confine(os.Getpid(), others...)
}

// capacity returns what was delivered at the highest rate that passed.
func capacity(p pattern, from, most float64, try func(pattern, float64) Trial) (best float64) {
	passes := func(rate float64) bool {
		t := try(p, rate)
		ok := t.DeliveredPerS >= enough*t.OfferedPerS && t.OfferedPerS >= 0.9*rate
		if ok {
			best = max(best, t.DeliveredPerS)
		}
		return ok
	}
	passed, failed := 0.0, from
	for ; passes(failed); failed *= stepUp {
		if passed = failed; failed*stepUp > most {
			return best
		}
	}
	for range refinements {
		if middle := (passed + failed) / 2; passes(middle) {
			passed = middle
		} else {
			failed = middle
		}
	}
	return best
}

// fill adds the extras, and measures the relay over two of their keepalives.
func (s *Scenario) fill(ctx context.Context, env rig.Env, pid int, address string) (rig.Cost, error) {
	holding, release := context.WithCancel(ctx)
	defer release()
	for batch, left := 1, s.Extras; left > 0; batch, left = batch+1, left-extrasPerProcess {
		wait, err := extras{address, batch, min(left, extrasPerProcess)}.start(holding, env)
		if err != nil {
			return rig.Cost{}, err
		}
		defer func() { release(); _ = wait() }()
	}
	meter := rig.Meter(pid)
	load.SleepUntil(ctx, time.Now().Add(2*timing.Keepalive))
	return meter(), nil
}
