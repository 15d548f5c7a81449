package catchup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

const (
	// A visit, and with it its pin, is forgotten after this long without a request.
	// That includes a finished one, whose receiver is by then reading the log.
	visitTimeout = time.Minute
	// No state is held longer than this, which bounds the log that its caller keeps for it.
	maxPinAge = 30 * time.Minute
	// Once a strand has sharePinsFrom pins, newcomers share the newest for as long as it is younger than sharePinsFor.
	sharePinsFrom, sharePinsFor = 4, time.Minute
	maxPins                     = 32
	// maxQueued bounds the requests that wait for their turns.
	maxQueued = 1024
)

// Budget is the part of [loop.Loop] from which a donor gets its time.
type Budget interface {
	Turn(context.Context, loop.Class) (done func(), err error)
	LagOf(loop.Class) time.Duration
}

// Donor serves catch-up for all of a node's strands. It runs no timer while nobody is catching up.
type Donor struct {
	// OnDamage, if set before the first Serve, is told when one of a strand's own pages can't be read.
	OnDamage func(ids.Strand)

	budget Budget

	mu      sync.Mutex
	visits  map[ids.Strand]map[ids.Device]*visit
	pins    map[ids.Strand][]*pin // oldest first
	opening map[ids.Strand]int    // requests that may be about to pin a state
	seats   seats
	queued  int
	// lastReturn is the latest time at which a receiver that came while there was no spare time was told to return.
	lastReturn time.Time
	sweeper    *time.Timer
	closed     bool
}

type visitor struct {
	strand ids.Strand
	device ids.Device
}

// visit is what the donor remembers of one receiver.
type visit struct {
	last time.Time
	pin  *pin
	tail *tail // in place of pin, once the receiver is reading the log
	ticket
}

// pin is a state held still for the visits that refer to it. It is parked, since it lasts long after most have ended.
type pin struct {
	snapshot    *store.Snapshot
	since, used time.Time
}

func (v *visit) holds(state *catchuppb.State) bool {
	if v.pin == nil || state == nil || v.pin.snapshot.Expired() {
		return false
	}
	m := v.pin.snapshot.Mark()
	return m.Index == state.GetIndex() && uint64(m.Checksum) == state.GetChecksum()
}

// NewDonor returns a donor that works in the node's spare time.
func NewDonor(budget Budget) *Donor {
	return &Donor{
		budget:  budget,
		visits:  map[ids.Strand]map[ids.Device]*visit{},
		pins:    map[ids.Strand][]*pin{},
		opening: map[ids.Strand]int{},
	}
}

// OldestPin returns the index after which a strand's receivers need the log, or soon will.
// A later pin is on no state older than that, or than the head before the call.
func (d *Donor) OldestPin(strand ids.Strand) (index uint64, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.opening[strand] > 0 {
		return 0, true
	}
	var needed []uint64
	for _, p := range d.pins[strand] {
		needed = append(needed, p.snapshot.Mark().Index)
	}
	for _, v := range d.visits[strand] {
		if v.tail != nil {
			needed = append(needed, v.tail.after)
		}
	}
	if len(needed) == 0 {
		return 0, false
	}
	return slices.Min(needed), true
}

// holdLog keeps a strand's whole log until release is called, which covers the time from reading a head to pinning it.
func (d *Donor) holdLog(strand ids.Strand) (release func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.opening[strand]++
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.opening[strand]--; d.opening[strand] == 0 {
			delete(d.opening, strand)
		}
	}
}

// Drop ends a device's transfer. Its requests that are still being served get no pages.
func (d *Donor) Drop(strand ids.Strand, device ids.Device) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(func(who visitor, _ *visit) bool { return who == visitor{strand, device} })
}

// Unpin lets go of a strand's states before an index. Their receivers go on from a newer one, and keep the pages that it shares.
func (d *Donor) Unpin(strand ids.Strand, before uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.pins[strand] {
		if p.snapshot.Mark().Index < before {
			p.since = time.Time{}
		}
	}
	d.forget(func(visitor, *visit) bool { return false })
}

// Close ends every transfer, and releases every snapshot.
func (d *Donor) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	d.forget(func(visitor, *visit) bool { return true })
}

// arrive returns a receiver's visit, and starts one if need be.
func (d *Donor) arrive(who visitor, now time.Time) *visit {
	if d.visits[who.strand] == nil {
		d.visits[who.strand] = map[ids.Device]*visit{}
	}
	v := d.visits[who.strand][who.device]
	if v == nil {
		v = new(visit)
		d.visits[who.strand][who.device] = v
	}
	if v.last = now; d.sweeper == nil {
		d.sweeper = time.AfterFunc(timing.Sweep, d.sweep)
	}
	return v
}

func (d *Donor) sweep() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(func(_ visitor, v *visit) bool {
		if v.tail != nil && time.Since(v.last) >= timing.Sweep {
			v.tail.rest()
		}
		return time.Since(v.last) >= visitTimeout
	})
	if d.sweeper != nil {
		d.sweeper.Reset(timing.Sweep)
	}
}

// forget ends the chosen visits, then releases the pins that are unused or too old.
func (d *Donor) forget(chosen func(visitor, *visit) bool) {
	used := map[*pin]bool{}
	for strand, visits := range d.visits {
		for device, v := range visits {
			switch {
			case chosen(visitor{strand, device}, v):
				v.finish()
				delete(visits, device)
			case v.pin != nil && time.Since(v.pin.since) < maxPinAge && !v.pin.snapshot.Expired():
				used[v.pin] = true
			default:
				v.pin = nil
			}
		}
		if len(visits) == 0 {
			delete(d.visits, strand)
		}
	}
	for strand, pins := range d.pins {
		d.pins[strand] = slices.DeleteFunc(pins, func(p *pin) bool {
			if !used[p] {
				p.snapshot.ReleaseParked()
			}
			return !used[p]
		})
	}
	maps.DeleteFunc(d.pins, func(_ ids.Strand, pins []*pin) bool { return len(pins) == 0 })
	if len(d.visits) == 0 && d.sweeper != nil {
		d.sweeper.Stop()
		d.sweeper = nil
	}
}

// pinFor returns a pin on head, or on a slightly older state if the strand has many pins. It returns nil at the limit.
func (d *Donor) pinFor(strand ids.Strand, head *store.Snapshot, suits func(*store.Snapshot) bool, now time.Time) *pin {
	pins := d.pins[strand]
	if len(pins) > 0 {
		newest := pins[len(pins)-1]
		age := now.Sub(newest.since)
		if newest.snapshot == head {
			newest.since = now // it has kept nothing alive so far
			return newest
		}
		if len(pins) >= sharePinsFrom && age < sharePinsFor && suits(newest.snapshot) && !newest.snapshot.Expired() {
			return newest
		}
	}
	if len(pins) >= maxPins && !d.unpinIdlest(pins, now) {
		return nil
	}
	p := &pin{head.Retain(), now, now}
	head.Park()
	d.pins[strand] = append(d.pins[strand], p)
	return p
}

// unpinIdlest makes room among a strand's pins. Most belong to receivers that have finished, which they don't announce.
func (d *Donor) unpinIdlest(pins []*pin, now time.Time) bool {
	idlest := slices.MinFunc(pins, func(a, b *pin) int { return a.used.Compare(b.used) })
	if now.Sub(idlest.used) < seatTimeout {
		return false
	}
	idlest.since = time.Time{}
	d.forget(func(visitor, *visit) bool { return false })
	return true
}
