package placement

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// tripsPerReport is the most round trips that a report takes: a handshake, a probe, the request and the commit.
	tripsPerReport = 4
	// loadReportGap separates a host's reports while its load is changing, since the others choose hosts by that.
	loadReportGap = time.Second
)

// Options connect a [Tender] to its node.
type Options struct {
	Device *strand.Device
	// Relays are the node's own.
	Relays []string
	// Strand opens one of the node's strands, and Count says how many there are.
	Strand func(ids.Strand) (*strand.Strand, error)
	Count  func() int
	// Guests describes those that a pool is in charge of, and opens none.
	Guests func(of ids.Strand) []pool.Guest
	Enlist Enlist
	// HasUnopened reports whether the node can't open some strand, and Absences which other voters each of its strands lacks.
	HasUnopened func() bool
	Absences    func(context.Context) map[ids.Strand][]ids.Device
	// Save durably records the address of this host's pool, and Saved returns the last one, or "".
	Save  func(address string) error
	Saved func() string
}

// Tender is a host's work for its pool, of which it has at most one. It is safe for concurrent use.
type Tender struct {
	Options
	// serves is the id of the last pool that has listed this host with its consent.
	serves atomic.Pointer[ids.Strand]
	// prompted asks for a report now, and reported is broadcast after each, or in its place on a removed host.
	prompted chan struct{}
	reported task.Signal
	moves    atomic.Int64
	repairs  *repairs
}

// NewTender returns a Tender that knows of no pool.
func NewTender(o Options) *Tender {
	t := &Tender{Options: o, prompted: make(chan struct{}, 1)}
	t.repairs = newRepairs(t)
	return t
}

// ErrNoPool means that the node is not one of any pool's hosts.
var ErrNoPool = failure.New(failure.Invalid, "this node is in no pool: start it with --host, and give `strandline pool join` a keeper's link")

// Notice is told whenever the roster of a strand that is a pool has changed. It doesn't block.
func (t *Tender) Notice(id ids.Strand, table *pool.Table) {
	served, row := t.serves.Load(), table.Host(t.Device.Self)
	switch isServed := served != nil && *served == id; {
	case isServed && row == nil:
		t.serves.CompareAndSwap(served, nil)
	case !isServed && row.Consents(id):
		t.serves.Store(&id)
		task.Notify(t.prompted)
	}
}

// Pool returns this host's pool as it last saw it, and its strand. t is nil on a node that is no host.
func (t *Tender) Pool() (poolclient.Pool, *strand.Strand, error) {
	if t == nil {
		return poolclient.Pool{}, nil, ErrNoPool
	}
	if id := t.serves.Load(); id != nil {
		if s, err := t.Strand(*id); err == nil && !s.Removed() {
			if p, err := Last(s); err == nil && p.Host(t.Device.Self) != nil {
				return p, s, nil
			}
		}
	}
	return poolclient.Pool{}, nil, ErrNoPool
}

// Stores reports whether a pool's own strand counts on a host, or is about to.
func Stores(own *strand.Strand, host ids.Device) bool {
	r, err := own.Roster()
	return err != nil || r.Devices.Get(host).Storage || slices.Contains(own.Voters(), host)
}

// formerPool returns the address of the pool that has removed this host. It goes on moving that pool's guests off itself,
// since only a guest's own hosts can move it, and a keeper may have removed them all.
func (t *Tender) formerPool() (invite.Link, error) { return invite.ParsePoolAddress(t.Saved()) }

// Join lists this host in a pool of which it is a member.
func (t *Tender) Join(ctx context.Context, s *strand.Strand, site string) error {
	if _, err := s.Submit(ctx, strand.Request{Op: roster.JoinPool(site, pool.SignConsent(t.Device.Key, s.ID()), t.load(0))}); err != nil {
		return err
	}
	AwaitVoters(ctx, s)
	p, err := Last(s)
	t.Notice(s.ID(), p.Table)
	return err
}

// Run works until ctx ends.
func (t *Tender) Run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { t.keepReporting(ctx) })
	work.Go(func() { t.keepDroppingSpares(ctx) })
	t.repairs.run(ctx)
	work.Wait()
}

func (t *Tender) load(lag time.Duration) pool.Load {
	q, room := t.Device.Quota, t.Device.Disk.SpareForCopy()
	usage := q.Usage()
	if q.Bytes > 0 {
		room = min(room, q.Bytes-usage.Bytes)
	}
	// The pool's own strand takes a place, and is no guest.
	return pool.Load{
		Strands: usage.Strands - 1, Capacity: q.Strands - 1, Bytes: usage.Bytes, Room: room, Lag: lag,
		Level: t.Device.Level, HasUnopened: t.HasUnopened(),
	}
}

func (t *Tender) keepReporting(ctx context.Context) {
	var trip time.Duration
	var due time.Time
	for count := 0; t.Device.Awake(ctx) == nil && ctx.Err() == nil; {
		var tick <-chan time.Time
		if p, s, err := t.Pool(); err == nil {
			if now := time.Now(); !now.Before(due) || math.Abs(float64(t.Count()-count)) > float64(count)/100 {
				count, due = t.Count(), now.Add(p.ReportEvery())
				if trip, err = t.report(ctx, s, trip); err != nil {
					t.Device.Logger.Debug("this host could not report to its pool", "error", err)
				}
				// Only a report has the pool take a draining host's seat, once another has its own.
				if err != nil || p.Host(t.Device.Self).Draining && Stores(s, t.Device.Self) {
					due = time.Now().Add(min(p.ReportEvery(), timing.AwaitedRetry))
				}
			}
			tick = time.After(min(time.Until(due), loadReportGap))
		} else if former, err := t.formerPool(); err == nil {
			if tick = time.After(turn / 2); len(t.Guests(former.Strand)) > 0 {
				t.reported.Broadcast()
			}
		}
		select {
		case <-tick:
		case <-t.prompted:
			due = time.Time{}
		case <-ctx.Done():
		}
	}
}

// report is given how long the last report took, and returns the same. A host whose disk is full or hung sends none,
// and so fails as a dead one does.
func (t *Tender) report(ctx context.Context, s *strand.Strand, last time.Duration) (time.Duration, error) {
	if t.Device.Disk.Full() { // its reserve would still take the record below
		return last, kv.ErrFull
	}
	address, err := Address(s)
	if err != nil {
		return last, err
	}
	began := time.Now()
	if err := t.Save(address); err != nil { // which also times the disk
		return last, err
	}
	synced := time.Now()
	if err := commit(ctx, s, roster.Report(t.load(synced.Sub(began)+last/tripsPerReport))); err != nil {
		return last, err
	}
	t.reported.Broadcast()
	return time.Since(synced), nil
}

// keepDroppingSpares follows each report, which drops no voter of the pool's own strand if that keeps a history.
// The check that the others hold all of it may take seconds, for which no report should wait.
func (t *Tender) keepDroppingSpares(ctx context.Context) {
	for {
		select {
		case <-t.reported.Next():
		case <-ctx.Done():
			return
		}
		if err := t.dropSpare(ctx); err != nil {
			t.Device.Logger.Debug("the pool keeps a spare voter for now", "reason", err)
		}
	}
}

func (t *Tender) dropSpare(ctx context.Context) error {
	_, own, err := t.Pool()
	if err != nil {
		return err
	}
	r, err := own.Roster()
	if err != nil || r.Changelog.Keep == 0 || !Stores(own, t.Device.Self) {
		return err
	}
	voters := own.Voters()
	if _, spare := r.OwnVoters(func(d ids.Device) bool { return slices.Contains(voters, d) }); !spare.IsZero() {
		return commit(ctx, own, roster.Dismiss(spare))
	}
	return nil
}
