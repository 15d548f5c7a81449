package rehome

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	poll = 100 * time.Millisecond
	// wakeGap paces the first connections of all devices together. In a stampede, many would settle on a second relay
	// before the first had failed.
	wakeGap = time.Millisecond
)

// comeback is what became of one device that was homed on the victim. Its times run from the failure.
type comeback struct {
	Device              int
	Home                string
	Homed, Called, Back time.Duration
	// Dependent says that it had no connection to any other relay, and Busy that it is in the busy strand.
	Dependent, Busy bool
	LostMembership  bool
	Problem         string
}

func network(s *crowd.Seat) link.Network { return node.Unwrap(s.Node.Node).Network() }

// home returns the best relay at which a device has a reservation, other than the one to avoid.
func home(s *crowd.Seat, avoid string) string {
	strand, _ := ids.ParseStrand(s.Strand().ID()) // a strand's own id is well formed
	for _, state := range network(s).Relays(strand) {
		if state.Reserved && !strings.HasPrefix(avoid, state.Address) {
			return state.Address
		}
	}
	return ""
}

func until(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if !load.SleepUntil(ctx, time.Now().Add(poll)) {
			return false
		}
	}
	return true
}

func (s Scenario) playDevices(ctx context.Context, p *crowd.Part) error {
	for _, seat := range p.Seats {
		release, _ := seat.Node.Hold()
		defer release()
		time.Sleep(wakeGap * time.Duration(max(p.Layout.DeviceParts, 10)))
	}
	homing, cancel := context.WithTimeout(ctx, promise)
	defer cancel()
	for _, seat := range p.Seats {
		if !until(homing, func() bool { return home(seat, "") != "" }) {
			return fmt.Errorf("device %d found no home: %+v", seat.Node.Number, network(seat).Relays(ids.Strand{}))
		}
	}
	start, err := p.Meet(ctx, "homed")
	if err != nil {
		return err
	}
	_, before, after := windows(start)
	var paying sync.WaitGroup
	defer paying.Wait()
	paying.Go(func() {
		p.Offer(ctx, p.Env.Random(p.Stream(0)), crowd.Traffic{Window: load.Window{From: before.From, To: after.To}, Rate: func(seat *crowd.Seat) float64 {
			if seat.Index == busy {
				return s.BusyRate / busyMembers
			}
			return (s.Rate - s.BusyRate) / float64(p.Plan.Devices-busyMembers)
		}})
	})
	var reporting errgroup.Group
	reporting.Go(func() error { return reportVitals(ctx, p, start) })
	load.SleepUntil(ctx, after.From.Add(-time.Second))
	reporting.Go(func() error { return crowd.Report(ctx, p, "comebacks", watch(ctx, p, after.From)) })
	// A device that went to sleep sooner might cut a circuit while a relay's clock is still counting.
	load.SleepUntil(ctx, after.To.Add(time.Second))
	return reporting.Wait()
}

// watch follows every device here that is homed on the victim, until it is back.
func watch(ctx context.Context, p *crowd.Part, failed time.Time) []comeback {
	ctx, cancel := context.WithDeadline(ctx, failed.Add(promise))
	defer cancel()
	displaced := slices.DeleteFunc(slices.Clone(p.Seats), func(s *crowd.Seat) bool {
		return home(s, "") == "" || home(s, p.Relays[victim]) != ""
	})
	comebacks, random := make([]comeback, len(displaced)), p.Env.Random(p.Stream(1))
	var watching sync.WaitGroup
	for i, seat := range displaced {
		w := watcher{p, seat, rand.New(rand.NewPCG(random.Uint64(), 0)), failed}
		watching.Go(func() { comebacks[i] = w.follow(ctx) })
	}
	watching.Wait()
	return comebacks
}

type watcher struct {
	part   *crowd.Part
	seat   *crowd.Seat
	random *rand.Rand
	failed time.Time
}

func (w watcher) follow(ctx context.Context) comeback {
	c := comeback{Device: w.seat.Node.Number, Homed: promise, Called: promise, Back: promise}
	c.Busy, c.Dependent = w.seat.Index == busy, !slices.ContainsFunc(network(w.seat).Relays(ids.Strand{}), func(r link.RelayState) bool {
		return r.RoundTrip > 0 && !strings.HasPrefix(w.part.Relays[victim], r.Address)
	})
	load.SleepUntil(ctx, w.failed)
	if !until(ctx, func() bool { c.Home = home(w.seat, w.part.Relays[victim]); return c.Home != "" }) {
		c.Problem = fmt.Sprintf("no new home: %+v", network(w.seat).Relays(ids.Strand{}))
		return c
	}
	c.Homed = time.Since(w.failed)
	if path, ok := w.call(ctx); !ok {
		c.Problem = fmt.Sprintf("a fellow member can't reach it: %+v", path)
		return c
	}
	c.Called = time.Since(w.failed)
	var last load.Record
	if !until(ctx, func() bool {
		last = w.part.Pay(context.WithoutCancel(ctx), w.seat, w.part.Draw(w.random, w.seat), time.Now(), 0)
		c.LostMembership = c.LostMembership || last.Code == failure.Removed || last.Code == failure.Forbidden
		if last.Outcome == load.Declined { // a member with no credit left must commit something else
			_, err := w.seat.Strand().Exec(ctx, "UPDATE account SET balance = balance WHERE id = ?", w.seat.Member)
			return err == nil
		}
		return last.Outcome == load.Committed
	}) {
		c.Problem = fmt.Sprintf("it can't commit: %v %s", last.Outcome, last.Code)
		return c
	}
	c.Back = time.Since(w.failed)
	return c
}

// call has the strand's next member in this process open a path to the device. Its message is empty, but a path exists
// only once the device has answered the handshake.
func (w watcher) call(ctx context.Context) (path link.Path, ok bool) {
	fellows := slices.DeleteFunc(slices.Clone(w.part.Seats), func(s *crowd.Seat) bool { return s.Index != w.seat.Index })
	caller := network(fellows[(slices.Index(fellows, w.seat)+1)%len(fellows)])
	target := node.Unwrap(w.seat.Node.Node).Device()
	ok = until(ctx, func() bool {
		caller.Send(target, link.Message{Lane: link.Early, Data: wire.Marshal(&wire.Envelope{})})
		path = caller.Path(target)
		return path.Kind != "none" && !strings.HasPrefix(w.part.Relays[victim], path.Via)
	})
	return path, ok
}
