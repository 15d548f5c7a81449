package placement

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/pool"
)

const (
	// maxMoves bounds a host's moves at one time. Each waits for its own commits, so they slow down as any host does.
	maxMoves = 96
	// maxShedding bounds those that nobody is waiting for, and startGap keeps any from coming as one burst.
	maxShedding, startGap = 16, 10 * time.Millisecond
	// A move counts as one more for each bytesPerMove of its guest, up to heaviestMove. Its copy is sent as bulk.
	bytesPerMove, heaviestMove = 1 << 20, maxMoves / 4
	// One whose guest is in no danger counts as several. A host that drains has a part in all its fellows' moves, and still leads payments.
	unhurriedMove = 4
	// turn is how long a host leaves a guest to the one before it.
	turn = 20 * time.Second
	// passTime is how long a host works through one list of guests, before it looks for any that are more urgent.
	passTime = 2 * time.Second
	// passingFailures is how often a guest's move may fail before a person is told.
	passingFailures = 3
)

// repairs finds the guests of one host that need a move, and paces those.
type repairs struct {
	*Tender
	slots   *semaphore.Weighted
	running sync.WaitGroup
	finding singleflight.Group
	// trouble is this host's, as of the last pass at which it was well. Only run uses it.
	trouble    time.Duration
	rechecking atomic.Bool
	lapses     lapses

	mu sync.Mutex
	// needs has the guests that needed a move at the last look, and those that are moving.
	needs map[ids.Strand]*need
	// shedding counts the moves that only place a guest better.
	shedding int
}

type need struct {
	guest pool.Guest
	since time.Time
	// shed says that the guest is sound, and only in the wrong place.
	shed, moving bool
	failures     int
	retryAt      time.Time
	// stuck says that no host would take it at the last try, or that the tries keep failing.
	stuck atomic.Bool
}

func newRepairs(t *Tender) *repairs {
	return &repairs{Tender: t, slots: semaphore.NewWeighted(maxMoves)}
}

// Moves counts those that this host has finished.
func (t *Tender) Moves() int64 { return t.moves.Load() }

// Stuck lists this host's guests that need another host, and that none can or will take, or whose moves keep failing.
func (t *Tender) Stuck() (stuck []ids.Strand) {
	p, _, err := t.Pool()
	if err != nil {
		return nil
	}
	guests := t.Guests(p.ID)
	t.repairs.mu.Lock()
	defer t.repairs.mu.Unlock()
	for _, g := range guests {
		if n := t.repairs.needs[g.ID]; t.repairs.lapses.seenBy(g.ID, p).HasNoHostFor(g) || n != nil && !n.shed && n.stuck.Load() {
			stuck = append(stuck, g.ID)
		}
	}
	return stuck
}

// run looks at the guests after each report. So a host that can't reach its pool does nothing.
func (r *repairs) run(ctx context.Context) {
	defer r.running.Wait()
	for reported := r.reported.Next(); ; {
		select {
		case <-reported:
		case <-ctx.Done():
			return
		}
		for reported = r.reported.Next(); r.pass(ctx); {
		}
	}
}

// pass starts the moves that are due, and reports whether it has left some for lack of time.
func (r *repairs) pass(ctx context.Context) (unfinished bool) {
	p, err := r.read(ctx)
	if err != nil {
		return false
	}
	r.recheckIfBack(ctx, p)
	r.lapses.look(ctx, p, r.Absences)
	began := time.Now()
	for _, n := range r.due(p) {
		weight := min(1+n.guest.Bytes/bytesPerMove, heaviestMove)
		if !p.Endangers(n.guest) {
			weight = max(weight, unhurriedMove)
		}
		if r.GiveWay(ctx); !task.Sleep(ctx, startGap) || r.slots.Acquire(ctx, weight) != nil {
			return false
		}
		r.begin(n)
		r.running.Go(func() {
			defer r.slots.Release(weight)
			r.end(n, r.move(ctx, n), p)
		})
		if time.Since(began) > passTime {
			return true
		}
	}
	return false
}

// recheckIfBack has a host that was away ask each guest's voters whether it still is one, since an idle strand would never
// say. It then deletes those that have moved.
func (r *repairs) recheckIfBack(ctx context.Context, p poolclient.Pool) {
	self := p.Host(r.Device.Self)
	if !p.Well(self) || r.rechecking.Load() {
		return
	}
	wasAway := self.Trouble > 0 && self.Trouble >= r.trouble // it shrinks for as long as the host is well
	if r.trouble = self.Trouble; !wasAway {
		return
	}
	r.rechecking.Store(true)
	r.running.Go(func() {
		defer r.rechecking.Store(false)
		var polls errgroup.Group
		polls.SetLimit(maxShedding)
		for _, g := range r.Guests(p.ID) {
			polls.Go(func() error {
				s, err := r.Strand(g.ID)
				if err != nil {
					return err
				}
				return s.Poll(ctx)
			})
		}
		_ = polls.Wait() // a strand with no majority has removed nobody
	})
}

// GiveWay holds a move back for a moment while this host's payments are queueing. It doesn't for ever, or a host that
// was busy because another had died would never be relieved.
func (t *Tender) GiveWay(ctx context.Context) {
	for began := time.Now(); t.Device.Cores.Turnaround() > timing.QueueTarget/4 && time.Since(began) < time.Second && task.Sleep(ctx, timing.Poll); {
	}
}

// read returns the pool, fresh, and with this host's own load as it is now.
func (r *repairs) read(ctx context.Context) (poolclient.Pool, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Pursuit)
	defer cancel()
	_, s, err := r.Pool()
	if err != nil {
		return r.findFormer(ctx)
	}
	if err := s.Refresh(ctx); err != nil {
		return poolclient.Pool{}, err
	}
	p, _, err := r.Pool()
	if err == nil {
		p.Table = p.Clone()
		p.Host(r.Device.Self).Strands = r.Count() - 1
	}
	return p, err
}

// findFormer reads the pool as any holder of its address would.
func (r *repairs) findFormer(ctx context.Context) (poolclient.Pool, error) {
	address, err := r.formerPool()
	if err != nil {
		return poolclient.Pool{}, ErrNoPool
	}
	found, err, _ := r.finding.Do("", func() (any, error) { return poolclient.Find(ctx, &r.Device.Device.Device, address, r.Relays) })
	p, _ := found.(poolclient.Pool)
	return p, err
}

// due lists the guests that it is this host's turn to move, those in danger first. It wakes none.
func (r *repairs) due(p poolclient.Pool) []*need {
	self, now, guests := r.Device.Self, time.Now(), r.Guests(p.ID)
	// Hosts whose turns overlap then seldom pick the same guest.
	rand.Shuffle(len(guests), func(i, j int) { guests[i], guests[j] = guests[j], guests[i] })
	r.mu.Lock()
	defer r.mu.Unlock()
	var endangered, others, misplaced []*need
	needs := map[ids.Strand]*need{}
	for _, g := range guests {
		n := r.needs[g.ID]
		if n != nil && n.moving {
			needs[g.ID] = n
			continue
		}
		p := r.lapses.seenBy(g.ID, p)
		sound := p.Next(g, ids.Device{}).None()
		if sound && !p.Misplaces(g, self) {
			continue
		}
		if n == nil || n.shed != sound {
			n = &need{since: now, shed: sound}
		}
		n.guest, needs[g.ID] = g, n
		switch waited := now.Sub(n.since); {
		case now.Before(n.retryAt):
		case sound && waited >= min(p.ReplaceAfter/2, time.Minute): // new guests may even the load by themselves
			misplaced = append(misplaced, n)
		case sound || waited < time.Duration(p.Turn(g, self))*turn:
		case p.Endangers(g):
			endangered = append(endangered, n)
		default:
			others = append(others, n)
		}
	}
	r.needs = needs
	if len(misplaced) > 0 { // so this host is in the pool
		mayShed := min(p.Unevenness(p.Host(self)), maxShedding) - r.shedding
		misplaced = misplaced[:min(max(mayShed, 0), len(misplaced))]
	}
	return slices.Concat(endangered, others, misplaced)
}

func (r *repairs) move(ctx context.Context, n *need) error {
	s, err := r.Strand(n.guest.ID)
	if err != nil {
		return err
	}
	read := func(ctx context.Context) (poolclient.Pool, error) {
		p, err := r.read(ctx)
		if err != nil {
			return p, err
		}
		return r.lapses.seenBy(s.ID(), p), nil
	}
	m := &move{guest: s, bytes: n.guest.Bytes, self: r.Device.Self, enlist: r.Enlist, read: read}
	if n.shed {
		m.shed = m.self
		defer task.Sleep(ctx, loadReportGap) // or the next would go by the new host's old load, and overfill it
	}
	err = m.run(ctx)
	n.stuck.Store(m.refusal != nil || err != nil && n.failures >= passingFailures)
	return err
}

func (r *repairs) begin(n *need) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.moving = true; n.shed {
		r.shedding++
	}
}

func (r *repairs) end(n *need, err error, p poolclient.Pool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.shed {
		if r.shedding--; r.shedding == 0 && err == nil {
			task.Notify(r.prompted)
		}
	}
	// If the move has done what was needed, the next look drops the guest, and this wait with it.
	n.moving, n.failures = false, n.failures+1
	n.retryAt = time.Now().Add(task.Backoff(n.failures, time.Second, max(p.ReplaceAfter, timing.OutageRetry)))
	if err == nil {
		r.moves.Add(1)
	} else {
		r.Device.Logger.Info("a guest could not be moved yet", "strand", n.guest.ID, "cause", err)
	}
}
