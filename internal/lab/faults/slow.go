package faults

import (
	"errors"
	"math"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// These faults slow a machine without silencing it, and for long enough that the lead or a route moves away from it.

func (f *fault) slowSpell() time.Duration { return between(f.random, longestFault/2, 2*longestFault) }

// magnitude draws evenly over the orders of magnitude between two amounts.
func magnitude[T ~int64 | ~uint64 | ~float64](f *fault, least, most T) T {
	return T(float64(least) * math.Pow(float64(most)/float64(least), f.random.Float64()))
}

// stutter stops something and lets it go on, by turns. No stop is long enough to pass for a death.
func (f *fault) stutter(m *machine, stop, goOn func() error) (err error) {
	stopped, running := magnitude(f, 30*time.Millisecond, 300*time.Millisecond), magnitude(f, 5*time.Millisecond, 100*time.Millisecond)
	f.note("stopped for %v after each %v", stopped, running)
	defer f.suffer(f.name, m.node, check.Stalled)()
	for end := time.Now().Add(f.slowSpell()); err == nil && f.ctx.Err() == nil && m.process.Running() && time.Now().Before(end); {
		if err := stop(); err != nil {
			return err
		}
		sleep(f.ctx, stopped)
		err = goOn()
		sleep(f.ctx, running)
	}
	return err
}

func (f *fault) slowDisk() error {
	m := f.claim(devnet.Storage)
	return f.stutter(m, f.volume(m).freeze, f.volume(m).thaw)
}

func (f *fault) slowProcessor() error {
	m := f.claim(devnet.Storage, devnet.Device, devnet.Relay)
	return f.stutter(m, m.process.Pause, m.process.Resume)
}

func (f *fault) slowRelay() error { return f.slowLinkOf(f.aim(devnet.Relay), f.slowSpell()) }

// slowLeaders goes after whichever voter leads, so that the lead moves again and again among the other lanes' faults.
func (f *fault) slowLeaders() (err error) {
	for range 4 {
		m := f.leader(f.ctx)
		if m == nil {
			m = f.aim(devnet.Storage)
		}
		err = errors.Join(err, f.slowLinkOf(m, f.slowSpell()/2))
	}
	return err
}

func (f *fault) slowLinkOf(m *machine, length time.Duration) error {
	usual := f.options.Profile.Link(string(m.process.Role))
	link := usual
	switch f.random.IntN(3) {
	case 0:
		link.Wander = magnitude(f, 10*time.Millisecond, 200*time.Millisecond)
		link.Delay += link.Wander
	case 1:
		link.Loss = magnitude(f, 0.05, 0.5)
	default:
		rate := magnitude(f, netlab.Mbit/4, 10*netlab.Mbit)
		link.Up, link.Down, link.Buffer = rate, rate, 500*time.Millisecond
	}
	f.note("%s, %+v", m.name, link)
	host := f.bed.Host(m.process)
	if err := host.SetLink(link); err != nil {
		return err
	}
	sleep(f.ctx, length)
	return host.SetLink(usual)
}
