package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
)

const (
	phonePatience   = time.Minute
	phoneStatusPoll = 4 * time.Second
	// settlingTime is how long queued writes may compete with catch-up.
	settlingTime = time.Minute
)

// phones are devices that sleep while their strands grow, queue payments, and then all come back at once.
type phones struct {
	count, strands, behindMB, queued int
	// overtime is how long they stay after the window that is measured, so that some can finish.
	overtime time.Duration

	first   int   // the number of the first phone; the others follow it
	indexes []int // of their strands
}

// homecoming is how one phone's return went. Times run from the return, and are -1 for what never happened.
type homecoming struct {
	Paid, Settled, CaughtUp time.Duration
	// Nearer is how many bytes nearer it had come to its strand's state by each of the milestones.
	Nearer [milestones]int64
	// Refusals counts the tries of its first payment that ended in no_quorum and were repeated.
	Refusals int
	// Seen is the last progress that it showed.
	Seen strandline.Progress
}

// The moments at which progress is measured.
const (
	settlingOver = iota
	windowOver
	overtimeOver
	milestones
)

type phonesResult struct {
	Phones   int `json:"phones"`
	BehindMB int `json:"behind_mb"`
	// These two are the slowest phone's. One that never got there counts as the whole window, and as a laggard.
	CanPayS        float64 `json:"can_pay_s"`
	OutboxSettledS float64 `json:"outbox_settled_s"`
	Laggards       int     `json:"laggard_phones"`
	// FirstRefusals counts the tries of first payments that ended in no_quorum and were repeated.
	FirstRefusals int `json:"first_refusals"`
	// FinishedS says when each phone that caught up did, in order; at most 50 are shown, evenly chosen.
	Finished  int       `json:"finished_phones"`
	FinishedS []float64 `json:"finished_s,omitempty"`
	// FinishedShare is how much of all that was moved, overtime included, ended in phones that finished.
	FinishedShare float64 `json:"finished_share"`
	UsefulMB      int64   `json:"useful_mb"`
	LateUsefulMB  int64   `json:"useful_mb_after_60s"`
	OvertimeMB    int64   `json:"useful_mb_in_overtime,omitempty"`
	// AllDoneH extrapolates when the last phone would finish, at the rate of the run's last period.
	AllDoneH float64 `json:"all_done_h_extrapolated,omitempty"`
	// Of what the phones fetched, these shares came from other members' devices, and past no relay.
	PeerShare   float64 `json:"peer_share"`
	DirectShare float64 `json:"direct_share"`
}

func (ph *phones) addFlags(flags *pflag.FlagSet) {
	flags.IntVar(&ph.count, "phones", ph.count, "phones that come back")
	flags.IntVar(&ph.strands, "phone-strands", ph.strands, "strands that they belong to")
	flags.IntVar(&ph.behindMB, "behind-mb", ph.behindMB, "how far each of those grows meanwhile, in incompressible megabytes")
	flags.IntVar(&ph.queued, "queued", ph.queued, "payments that each phone queues meanwhile")
}

// addTo deals the phones, as further devices, to the members of the given strands and of as many new ones as are needed.
func (ph *phones) addTo(plan *crowd.Plan, serversOf func(strand int) []int, strands ...int) {
	if ph.count == 0 {
		return
	}
	const members = 40
	ph.indexes = strands
	for len(ph.indexes) < ph.strands {
		ph.indexes = append(ph.indexes, plan.AddStrand(serversOf(len(plan.Strands)), plan.AddDevices(min(members, ph.count))))
	}
	ph.first = plan.Devices
	for i, phone := range plan.AddDevices(ph.count) {
		members := plan.Strands[ph.indexes[i%ph.strands]].Members
		member := i / ph.strands % len(members)
		members[member] = append(slices.Clip(members[member]), phone)
	}
}

func (ph *phones) owns(s *crowd.Seat) bool {
	return ph.count > 0 && s.Member > 0 && s.Node.Number >= ph.first
}

// growth says how far the phones' strands grow while they sleep.
func (ph *phones) growth() growth {
	g := growth{}
	for _, index := range ph.indexes {
		g[index] = spurt{freshMB: ph.behindMB}
	}
	return g
}

// phone is one phone between its queueing and its return.
type phone struct {
	*crowd.Seat
	queue map[string]load.Record // by outbox id
	first load.Payment
}

// queue has each of the part's phones queue its payments, offline.
func (ph *phones) queue(ctx context.Context, p *crowd.Part) (all []*phone, err error) {
	for _, s := range p.Seats {
		if ph.owns(s) {
			all = append(all, &phone{Seat: s, queue: map[string]load.Record{}})
		}
	}
	return all, crowd.Each(ctx, all, func(ctx context.Context, one *phone) error {
		random, teller := p.Env.Random(-1-one.Node.Number), p.Teller(one.Seat)
		one.first = p.Draw(random, one.Seat)
		for range ph.queued {
			r := load.Record{Payment: p.Draw(random, one.Seat), Start: time.Now().UnixNano(), Class: crowd.Queued}
			id, err := one.Strand().Queue(ctx, teller.Statements(r.Payment))
			if err != nil {
				return fmt.Errorf("queue a payment: %w", err)
			}
			one.queue[id] = r
		}
		return nil
	})
}

// comeBack keeps a part's phones online for a window and its overtime, and reports how they fared.
func (ph *phones) comeBack(ctx context.Context, p *crowd.Part, all []*phone, w load.Window) error {
	ends, err := grownTo(ctx, p)
	if err != nil {
		return err
	}
	load.SleepUntil(ctx, w.From)
	online, cancel := context.WithDeadline(ctx, w.To.Add(ph.overtime))
	defer cancel()
	homecomings := make([]homecoming, len(all))
	var returning sync.WaitGroup
	for i, one := range all {
		returning.Go(func() {
			h := &homecomings[i]
			before := one.status(ctx)
			release, _ := one.Node.Hold()
			defer release()
			var jobs sync.WaitGroup
			jobs.Go(func() { h.Paid, h.Refusals = one.payFirst(ctx, p, w.From) })
			jobs.Go(func() { h.Settled = one.settle(online, p, w.From) })
			ph.watch(ctx, one, h, before.Bytes, ends[one.Index], w)
			jobs.Wait()
			one.Unaudited = h.CaughtUp < 0 || h.Settled < 0
		})
	}
	returning.Wait()
	return crowd.Report(ctx, p, "homecomings", homecomings)
}

func (one *phone) payFirst(ctx context.Context, p *crowd.Part, start time.Time) (wait time.Duration, refusals int) {
	teller := p.Teller(one.Seat)
	teller.Patience = phonePatience
	r := teller.Pay(ctx, one.DB(), one.first, start)
	// A phone still in line at its relay is refused within 5 s, and tries again. Its wait runs from its return all the same.
	for ; r.Code == strandline.ErrNoQuorum && ctx.Err() == nil && time.Since(start) < phonePatience; refusals++ {
		r = teller.Pay(ctx, one.DB(), one.first, start)
	}
	r.Class = crowd.Queued // like those, it is no part of the busy strands' figures
	p.Note(one.Index, r)
	if !r.Answered() {
		log.Printf("phone %d could not pay: %s", one.Node.Number, r.Code)
		return -1, refusals
	}
	return r.Wait(), refusals
}

func (one *phone) settle(ctx context.Context, p *crowd.Part, start time.Time) time.Duration {
	settled := true
	for id, r := range one.queue {
		write, err := one.Strand().Await(ctx, id)
		r.End = time.Now().UnixNano()
		switch {
		case err != nil:
			r.Outcome, settled = load.Unknown, false
		case write.State == strandline.Committed:
			r.Outcome = load.Committed
		case write.Code == strandline.ErrRejected:
			r.Outcome = load.Declined
		default:
			log.Printf("phone %d: a queued payment was rejected: %s", one.Node.Number, write.Reason)
			r.Outcome, r.Code, settled = load.Refused, write.Code, false
		}
		p.Note(one.Index, r)
	}
	if !settled {
		return -1
	}
	return time.Since(start)
}

// status asks the node, since asking the strand would send a probe to each voter. A phone has one strand.
func (one *phone) status(ctx context.Context) strandline.Status {
	status, _ := one.Node.Status(ctx) // it is whole even if ctx has ended
	return status.Strands[0]
}

// watch follows a phone's progress, from a strand of so many bytes to the position at which that had grown.
func (ph *phones) watch(ctx context.Context, one *phone, h *homecoming, had int64, grown strandline.Position, w load.Window) {
	var nearer, firstTotal int64
	look := func() {
		status := one.status(ctx)
		if nearer = status.Bytes - had; status.CatchUp != nil {
			// A total that grows means pages that must be fetched again. The log grows the strand as it arrives.
			h.Seen, firstTotal = *status.CatchUp, cmp.Or(firstTotal, status.CatchUp.TotalBytes)
			nearer = max(nearer, h.Seen.DoneBytes-max(h.Seen.TotalBytes-firstTotal, 0))
		} else if status.State == strandline.Ready && status.Position >= grown {
			h.CaughtUp, nearer = time.Since(w.From), max(nearer, int64(ph.behindMB)*1e6)
		}
	}
	h.CaughtUp = -1
	length := w.To.Sub(w.From)
	for i, after := range [milestones]time.Duration{min(settlingTime, length), length, length + ph.overtime} {
		for due := w.From.Add(after); h.CaughtUp < 0 && time.Now().Before(due); look() {
			if !task.Sleep(ctx, min(time.Until(due), phoneStatusPoll/2+rand.N(phoneStatusPoll))) {
				return
			}
		}
		h.Nearer[i] = nearer
	}
}

// sumUp is the conductor's job.
func (ph *phones) sumUp(ctx context.Context, c *crowd.Conductor, w load.Window) (phonesResult, error) {
	reports, err := crowd.Gather[[]homecoming](ctx, &c.Crowd, "homecomings", c.Layout.Parts(crowd.Device))
	r := phonesResult{Phones: ph.count, BehindMB: ph.behindMB}
	seconds := func(d time.Duration) float64 {
		if d < 0 {
			return w.Seconds() + ph.overtime.Seconds()
		}
		return d.Round(100 * time.Millisecond).Seconds()
	}
	var finished []float64
	var useful, inFinished, early, overtime, done, fromPeers, direct int64
	for _, h := range slices.Concat(reports...) {
		r.CanPayS, r.OutboxSettledS = max(r.CanPayS, seconds(h.Paid)), max(r.OutboxSettledS, seconds(h.Settled))
		r.FirstRefusals += h.Refusals
		if h.Paid < 0 || h.Settled < 0 {
			r.Laggards++
		}
		if h.CaughtUp >= 0 {
			finished, inFinished = append(finished, seconds(h.CaughtUp)), inFinished+h.Nearer[overtimeOver]
		}
		useful, early = useful+h.Nearer[windowOver], early+h.Nearer[settlingOver]
		overtime += h.Nearer[overtimeOver] - h.Nearer[windowOver]
		done, fromPeers, direct = done+h.Seen.DoneBytes, fromPeers+h.Seen.PeerBytes, direct+h.Seen.DirectBytes
	}
	slices.Sort(finished)
	for chunk := range slices.Chunk(finished, len(finished)/50+1) {
		r.FinishedS = append(r.FinishedS, chunk[len(chunk)-1])
	}
	r.Finished, r.UsefulMB, r.LateUsefulMB, r.OvertimeMB = len(finished), useful/1e6, (useful-early)/1e6, overtime/1e6
	moved, period := useful, w.Seconds()
	if ph.overtime > 0 {
		moved, period = overtime, ph.overtime.Seconds()
	} else if period >= 2*settlingTime.Seconds() {
		moved, period = useful-early, period-settlingTime.Seconds()
	}
	if left := max(int64(ph.count)*int64(ph.behindMB)*1e6-useful-overtime, 0); r.Finished == ph.count && r.Finished > 0 {
		r.AllDoneH = load.Ratio(slices.Max(finished), time.Hour.Seconds())
	} else if moved > 0 {
		r.AllDoneH = load.Ratio(w.Seconds()+ph.overtime.Seconds()+period*float64(left)/float64(moved), time.Hour.Seconds())
	}
	r.FinishedShare = load.Ratio(float64(inFinished), float64(useful+overtime))
	r.PeerShare, r.DirectShare = load.Ratio(float64(fromPeers), float64(done)), load.Ratio(float64(direct), float64(done))
	return r, err
}
