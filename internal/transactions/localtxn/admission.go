package localtxn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// A node runs maxTurns remote reads at once, since each may take a core and hundreds of megabytes.
	maxTurns, maxTurnsPerDevice = 8, 2
	// firstTurns more are only for strands that have none running.
	firstTurns = 2
	// Work that nobody awaits gets up to maxSpareTurns, and goes behind the rest until it has waited for spareFor.
	maxSpareTurns, spareFor = maxTurns / 2, 2 * time.Second
	// A read that has waited for displaceAfter takes the turn of a heavier user's, which has run for as long.
	// Its device has not given up by then.
	displaceAfter = timing.Answer / 3
)

var (
	errNoTurn    = failure.New(failure.Overloaded, "the storage member has too many reads to run")
	errDisplaced = failure.New(failure.Overloaded, "the storage member has too many reads to run, and stopped this slow one for a lighter user's")
)

// admission shares the turns at running other devices' SQL: equally among strands, and then among devices.
// The zero value is ready, and it is safe for concurrent use.
type admission struct {
	mu               sync.Mutex
	running, waiting []*turn // oldest first
	strands          users[ids.Strand]
	devices          users[ids.Device]
}

// user counts the turns of a strand or a device.
type user struct{ running, asked int }

type users[ID comparable] map[ID]*user

func (u *users[ID]) count(id ID, change int) *user {
	if *u == nil {
		*u = users[ID]{}
	}
	found := cmp.Or((*u)[id], new(user))
	(*u)[id] = found
	if found.asked += change; found.asked == 0 {
		delete(*u, id)
	}
	return found
}

type turn struct {
	strand, device *user
	// A spare turn is behind the others until it has waited too long.
	spare, behind bool
	granted       chan struct{}
	asked, began  time.Time
	stop          context.CancelCauseFunc
	// heir is the one for which it has been stopped.
	heir *turn
}

// do runs a job in its turn, unless waiting ends first. A spare job goes behind the others.
func (a *admission) do(ctx, waiting context.Context, from caller, spare bool, job func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	t := &turn{spare: spare, behind: spare, asked: time.Now(), granted: make(chan struct{}), stop: stop}
	a.enter(from, t)
	defer a.leave(from, t)
	if err := a.await(waiting, t); err != nil {
		return err
	}
	err := job(ctx)
	if errors.Is(context.Cause(ctx), errDisplaced) { // whatever it made of being cut short
		return errDisplaced
	}
	return err
}

func (a *admission) await(ctx context.Context, t *turn) error {
	for wait := displaceAfter; ; wait = displaceAfter / 2 {
		select {
		case <-t.granted:
			return nil
		case <-time.After(wait):
			a.promote(t)
			a.displaceFor(t)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (a *admission) enter(from caller, t *turn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	t.strand, t.device = a.strands.count(from.Strand, 1), a.devices.count(from.Device, 1)
	if a.hasRoomFor(t) {
		a.start(t)
	} else {
		a.waiting = append(a.waiting, t)
	}
}

func (a *admission) leave(from caller, t *turn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.strands.count(from.Strand, -1)
	a.devices.count(from.Device, -1)
	if !remove(&a.running, t) {
		remove(&a.waiting, t)
		return
	}
	t.strand.running--
	t.device.running--
	if t.heir != nil && t.heir.device.running < maxTurnsPerDevice && remove(&a.waiting, t.heir) {
		a.start(t.heir)
	}
	a.startWaiting()
}

func (a *admission) startWaiting() {
	for next := a.next(); next != nil; next = a.next() {
		remove(&a.waiting, next)
		a.start(next)
	}
}

func remove(turns *[]*turn, t *turn) (found bool) {
	i := slices.Index(*turns, t)
	if i >= 0 {
		*turns = slices.Delete(*turns, i, i+1)
	}
	return i >= 0
}

func (a *admission) hasRoomFor(t *turn) bool {
	taken := len(a.running)
	switch {
	case t.device.running >= maxTurnsPerDevice:
		return false
	case t.strand.running == 0:
		return taken < maxTurns+firstTurns
	}
	return taken < maxTurns && (!t.behind || a.spareRunning() < maxSpareTurns)
}

func (a *admission) spareRunning() (n int) {
	for _, t := range a.running {
		if t.spare {
			n++
		}
	}
	return n
}

// next returns the waiting turn that should start now, if there is room for any.
func (a *admission) next() (first *turn) {
	for _, t := range a.waiting {
		if a.hasRoomFor(t) && (first == nil || t.weight() < first.weight()) {
			first = t
		}
	}
	return first
}

// weight orders turns by what their strands have, then by whether they are awaited, and then by what their devices have.
func (t *turn) weight() int {
	rank := 2 * t.strand.running
	if t.behind {
		rank++
	}
	return rank*(maxTurnsPerDevice+1) + t.device.running
}

func (a *admission) start(t *turn) {
	a.running, t.began = append(a.running, t), time.Now()
	t.strand.running++
	t.device.running++
	close(t.granted)
}

// promote keeps a steady stream of reads from starving a spare job.
func (a *admission) promote(t *turn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.behind && t.began.IsZero() && time.Since(t.asked) >= spareFor {
		t.behind = false
		a.startWaiting()
	}
}

// displaceFor stops a slow read of the heaviest user. It takes the youngest, so that the others always finish.
func (a *admission) displaceFor(t *turn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.began.IsZero() || t.device.running >= maxTurnsPerDevice {
		return
	}
	var last *turn
	for _, other := range a.running {
		if other.heir == t {
			return
		}
		if other.heir == nil && time.Since(other.began) >= displaceAfter && other.yieldsTo(t) && (last == nil || other.weight() >= last.weight()) {
			last = other
		}
	}
	if last != nil {
		last.heir = t
		last.stop(errDisplaced)
	}
}

func (t *turn) yieldsTo(other *turn) bool {
	switch {
	case t.strand != other.strand:
		return t.strand.running > other.strand.running+1 || other.strand.running == 0 && (t.spare || !other.spare)
	case t.spare != other.spare:
		return t.spare
	}
	return t.device.running > other.device.running+1
}
