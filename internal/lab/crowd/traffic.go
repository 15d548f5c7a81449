package crowd

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/load"
)

// The classes of a run's records.
const (
	// Awake is a payment by a device that was online, and Woken one by a device that had no socket open.
	Awake uint8 = iota
	Woken
	// Queued is a payment from the outbox.
	Queued
)

// Traffic is an open-loop load of one-shot payments.
type Traffic struct {
	Window load.Window
	// Rate gives a seat's payments a second.
	Rate func(*Seat) float64
	// Linger is how long a device that woke to pay stays online afterwards.
	Linger time.Duration
	// Until, if set, ends the arrivals before the window does. Skip, if set, leaves out those at some moments.
	Until context.Context
	Skip  func(time.Time) bool
	// Pay makes each payment. The default is Part.Pay.
	Pay func(ctx context.Context, s *Seat, payment load.Payment, start time.Time, linger time.Duration) load.Record
}

// Offer makes this part's share of the traffic, and returns when every payment is answered or given up.
func (p *Part) Offer(ctx context.Context, random *rand.Rand, t Traffic) {
	totals, total := make([]float64, len(p.Seats)), 0.0
	for i, s := range p.Seats {
		total += t.Rate(s)
		totals[i] = total
	}
	if total == 0 {
		return
	}
	if t.Pay == nil {
		t.Pay = p.Pay
	}
	load.OpenLoop(cmp.Or(t.Until, ctx), random, t.Window, total, func(start time.Time) func() {
		i, _ := slices.BinarySearch(totals, (1-random.Float64())*total)
		s := p.Seats[i]
		payment := p.Draw(random, s)
		if t.Skip != nil && t.Skip(start) {
			return func() {}
		}
		return func() { t.Pay(ctx, s, payment, start, t.Linger) }
	})
}

// Draw makes up a payment by a seat's member.
func (p *Part) Draw(random *rand.Rand, s *Seat) load.Payment {
	return p.Plan.Strands[s.Index].Economy.Payments(random).By(s.Member)
}

// Teller makes one-shot payments in a seat's strand.
func (p *Part) Teller(s *Seat) load.Teller {
	return p.Plan.Strands[s.Index].Economy.Teller(load.OneShot)
}

// Pay makes and notes one payment, waking the device if need be.
func (p *Part) Pay(ctx context.Context, s *Seat, payment load.Payment, start time.Time, linger time.Duration) load.Record {
	return p.awake(s, start, linger, func() load.Record { return p.Teller(s).Pay(ctx, s.DB(), payment, start) })
}

// PayByQueue is Pay for a queued write, whose wait ends with its verdict.
func (p *Part) PayByQueue(ctx context.Context, s *Seat, payment load.Payment, start time.Time, linger time.Duration) load.Record {
	return p.awake(s, start, linger, func() load.Record {
		return p.Teller(s).Pay(ctx, load.Queued{Embedded: load.Embedded{Strand: s.Strand()}}, payment, start)
	})
}

// PayImpatiently is Pay for a payer who tries again.
func (p *Part) PayImpatiently(ctx context.Context, s *Seat, payment load.Payment, start time.Time, linger time.Duration) load.Record {
	return p.awake(s, start, linger, func() load.Record {
		return p.Teller(s).PayImpatiently(ctx, payment.Client(s.DB()), payment, start)
	})
}

func (p *Part) awake(s *Seat, start time.Time, linger time.Duration, pay func() load.Record) load.Record {
	task.Locked(&p.mu, func() { p.paying[&start] = true })
	defer task.Locked(&p.mu, func() { delete(p.paying, &start) })
	release, woke := s.Node.Hold()
	waking := time.Since(start)
	r := pay()
	r.Device, r.Waking = s.Node.Number, waking
	time.AfterFunc(linger, release)
	if woke {
		r.Class = Woken
	}
	if r.Outcome == load.Unknown || r.Repeats > 0 {
		s.Node.inDoubt.Store(true)
	}
	p.Note(s.Index, r)
	return r
}

// Select returns the records for which keep is true.
func (o Outcome) Select(keep func(strand int, r load.Record) bool) (kept []load.Record) {
	for strand, records := range o.Records {
		for _, r := range records {
			if keep(strand, r) {
				kept = append(kept, r)
			}
		}
	}
	return kept
}
