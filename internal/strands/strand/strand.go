// Package strand is one device's part in one strand. It connects the parts that read, submit, follow and vote,
// and moves between roles as the roster and the state of the disk demand.
package strand

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/contact"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// ErrClosed ends whatever is waiting on a strand when its node stops.
var ErrClosed = member.ErrClosed

// Device is what all the strands of one node share.
type Device struct {
	local.Device
	voting.Shared
	// Serving comes from [localtxn.NewServing].
	Serving   *localtxn.Serving
	CopiesDir string
	// Relays are the node's own, which any strand may try if those that it lists fail.
	Relays []string
	// Storing is called when the device finds that it stores a strand. It must not block.
	Storing func()
	// Rerouted is called when a strand's relays or members have changed, or the device has left it. It must not block.
	Rerouted func()
	// Moved is called when the device has moved to another history of a strand, or is no longer its only voter. It must not block.
	Moved func()
	// Dismissed is called at each change in a strand that has removed this device as a host. It must not block.
	Dismissed func()
	// Deleted is called at each change in a strand whose replica has applied its deletion, until that is recorded. It must not block.
	Deleted func(ids.Strand)
	// DroppedCopy is called when a strand has given up its copy by itself, and must be reopened. It must not block.
	DroppedCopy func(*Strand)
	// PoolChanged, unless nil, is called at each change in a strand that is a pool. It must not block.
	PoolChanged func(ids.Strand, *pool.Table)
	// Rename gives an open strand its former name, or one like it if that is taken, provided that save succeeds.
	Rename func(id ids.Strand, former string, save func(name string) error) error
}

// Strand owns its parts, and is what the node and the application see of them. It is safe for concurrent use.
type Strand struct {
	local        *local.Strand
	source       *feed.Source
	feed         *follow.Feed
	copier       *follow.Copier
	seat         *voting.Seat
	remote       *txn.RemoteClient
	reader       *localtxn.Reader
	submitter    *txn.Submitter
	queries      *localtxn.Server
	onCopy       *localtxn.Manager
	kept         *localtxn.KeptViews
	transactions *txn.Manager
	roles        *roles
	circle       *circle
	contact      *contact.Contact
	histories    *histories
	admission    *Admission
	router       *Router
	// steward runs [steward.adjust]. It is nil until all the parts are ready for that.
	steward atomic.Pointer[task.Worker]

	copyReport copyReport
	// openedAsMember says that any removal has been heard of since, and so is not just an old folder's memory.
	openedAsMember bool

	// unused counts the calls of Lapsed since the last of Use. quiet is what the last of them found.
	unused atomic.Int32
	quiet  bool
}

// Open loads a strand. Nothing happens until Start, which one that was dormant doesn't need.
// It calls readmit, which must not block, if m turns out to be an earlier membership of a device that has joined again.
func Open(d *Device, id ids.Strand, m *wire.Membership, dormant Dormant, readmit func()) (*Strand, error) {
	s := &Strand{openedAsMember: !m.GetRemoved()}
	l, err := local.Open(&d.Device, id, m, member.Hooks{
		Changed: s.changed,
		Receive: func(from ids.Device, e *wire.Envelope) { s.router.Receive(from, e) },
		Heard: func(from ids.Device, standing *wire.Standing) {
			if s.router.heard(from, standing); standing.GetConfined() {
				s.heedConfinement(d.DroppedCopy)
			}
		},
		LookUp: func() { s.contact.LookUp() },
		Advice: func() string { return s.histories.arbiter.Advice() },
	}, dormant.replica)
	if err != nil {
		return nil, err
	}
	defer l.FreezeOnPanic()
	steward, err := s.assemble(l, d, dormant)
	if err != nil {
		l.Cancel(err)
		s.source.Close()
		return nil, errors.Join(err, l.Replica.Close())
	}
	steward.readmit = readmit
	s.histories.finishOldMove(m)
	s.roles.lock.Lock()
	s.seat.Resume(dormant.seat, func() { s.roles.take() })
	s.roles.lock.Unlock()
	s.circle.update()
	s.steward.Store(task.NewGuardedWorker(s.local.Panicked, steward.adjust))
	s.histories.reportLosses()
	s.changed()
	return s, nil
}

// assemble makes each part from those that it uses.
func (s *Strand) assemble(l *local.Strand, d *Device, dormant Dormant) (_ *steward, err error) {
	roleLock := task.NewLongLock()
	s.local = l
	s.source = feed.NewSource(feed.SourceOptions{
		Replica: l.Replica, Paths: d.Network, Encode: l.Encode, Current: func() bool { return s.seat.Current() },
		Self: d.Self, Leader: func() ids.Device { return s.seat.Status().Leader }, NewTask: l.NewTask, Watchers: follow.Watchers{Strand: l},
	})
	s.source.Resume(dormant.source)
	s.feed = follow.NewFeed(l, s.source.Applied, func(awaits bool) { s.circle.presence.AwaitCalls(awaits) })
	s.copier = follow.NewCopier(s.feed)
	s.seat = voting.NewSeat(l, voting.Options{
		Shared: &d.Shared, RoleLock: roleLock, Applied: s.source.Applied, Expected: func() { s.feed.Need(0) }, Feeds: s.source.Awaited,
	})
	s.roles = &roles{Strand: l, feed: s.feed, seat: s.seat, lock: roleLock}

	own := localtxn.NewOwnWrites(l, s.feed)
	if s.submitter, err = dormant.submitter.Resume(l.Strand, own); err != nil {
		return nil, err
	}
	s.remote = txn.NewRemoteClient(l.Strand, s.submitter.Heard)
	s.reader = localtxn.NewReader(l, s.feed, s.copier, s.remote, s.submitter.Outbox, s.seat.ConfirmWhileRead)
	s.queries = localtxn.NewServer(s.reader, d.Serving, s.seat.Occupied)
	s.kept = localtxn.NewKeptViews(l, s.Live)
	s.onCopy = localtxn.New(s.reader, s.submitter, own, s.kept)
	s.transactions = txn.New(s.submitter, s.remote, s.onCopy)

	s.circle = newCircle(l, d, s.seat, dormant.presence)
	s.contact = &contact.Contact{Strand: l.Strand, Submitter: s.submitter, Remote: s.remote, Presence: s.circle.presence, Update: s.circle.update, Shelf: s.kept.Shelf()}
	s.kept.Load()
	s.histories = &histories{
		Strand: l, roles: s.roles, circle: s.circle, copier: s.copier, reader: s.reader, outbox: s.submitter.Outbox,
		submitter: s.submitter, copies: recovery.Copies{Dir: d.CopiesDir, Strand: l.ID, Temp: s.tempSpace()}, moved: d.Moved, contact: s.contact,
	}
	s.histories.arbiter, s.roles.enterOwn = s.histories.newArbiter(), s.histories.enterOwn
	s.contact.Arbiter = s.histories.arbiter
	s.histories.comparer = &recovery.Comparer{
		Arbiter: s.histories.arbiter, Replica: l.Replica, Level: l.Device.Level, Temp: s.tempSpace(), Lasting: dbfile.TempSpace{Room: l.RoomBesideArchive},
	}
	s.admission = &Admission{Strand: l, submitter: s.submitter, contact: s.contact, circle: s.circle, device: d}
	s.router = &Router{
		Strand: l, seat: s.seat, feed: s.feed, source: s.source, reader: s.reader, remote: s.remote, queries: s.queries,
		contact: s.contact, arbiter: s.histories.arbiter, herald: s.circle.herald, histories: s.histories, waits: d.Waits,
	}
	s.copyReport.lock = task.NewLongLock()
	s.contact.Offers, s.contact.WaitApplied = task.NewLongLock(), s.WaitApplied
	return &steward{
		Strand: l, roles: s.roles, seat: s.seat, copier: s.copier, reader: s.reader, submitter: s.submitter, remote: s.remote,
		admission: s.admission, circle: s.circle, histories: s.histories, usher: &usher{Strand: l, seat: s.seat},
		copyReport: &s.copyReport, offerKey: s.contact.OfferKeySoon,
	}, nil
}

func (s *Strand) changed() {
	if steward := s.steward.Load(); steward != nil {
		steward.Kick()
	}
}

// Router takes the strand's messages and calls from other devices.
func (s *Strand) Router() *Router { return s.router }

// Admission redeems links to the strand.
func (s *Strand) Admission() *Admission { return s.admission }

// Resign passes on the leadership of a busy strand, and reports whether it has begun to.
func (s *Strand) Resign() bool { return s.seat.Resign() }

// Freeze is [member.Strand.Freeze].
func (s *Strand) Freeze() { s.local.Freeze() }

// Close stops the strand. Transactions still in doubt go to the outbox first.
func (s *Strand) Close() (err error) {
	s.local.Cancel(ErrClosed)
	// Whatever has panicked may do so again, and the other parts must still close.
	for _, closePart := range []func(){
		s.steward.Load().Close, s.onCopy.Close, s.submitter.Outbox.Close,
		func() { task.Locked(s.roles.lock, s.roles.drop) },
		s.local.Wait, s.queries.Close, s.source.Close, s.local.Own.Close,
		func() { err = s.local.Replica.Close() },
	} {
		task.Report(s.local.Panicked, closePart)
	}
	return err
}

// Start has a strand find out what it has missed, and send what it has queued.
func (s *Strand) Start() {
	s.recallLaggards()
	if s.seat.Occupied() {
		s.local.Courier.Probe(wire.Probe_CURIOUS)
	}
	if s.local.KeepsNoCopy() { // nothing else may save its membership, which is when a restore is noted
		s.local.Go(func() { _ = s.local.Remember(func(*wire.Membership) {}) })
	}
	if s.local.KeepsNoCopy() || s.local.Membership().GetVerifiedDisk() != 0 && !s.local.Verified() {
		s.router.doubtRemoval()
	}
	s.submitter.Outbox.Kick()
	s.kept.Start()
	s.histories.arbiter.Start()
	s.histories.arbiter.AskAdmins()
}

// ID returns the strand's identity.
func (s *Strand) ID() ids.Strand { return s.local.ID }

// Name returns what the strand is called on this device.
func (s *Strand) Name() string { return s.local.Membership().GetName() }

// Member returns the member for whom this device acts, once it has joined.
func (s *Strand) Member() string {
	if r := s.local.KnownState().Roster; r != nil {
		return r.Devices.Get(s.local.Device.Self).Member
	}
	return s.local.Membership().GetMember()
}

// Roster returns the roster as of the local replica, or the outline of a device that has none.
func (s *Strand) Roster() (*roster.Roster, error) {
	if r := s.local.KnownState().Roster; r != nil {
		return r, nil
	}
	return nil, replica.ErrCopying
}

// Advice tells of a recovery that waits for the user's consent, or is empty.
func (s *Strand) Advice() string { return s.histories.arbiter.Advice() }

// Closed returns a channel that is closed once the strand is.
func (s *Strand) Closed() <-chan struct{} { return s.local.Context().Done() }

// WhileMember returns a context that also ends, with the reason, when the device is removed or the strand closes.
func (s *Strand) WhileMember(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unhook := context.AfterFunc(s.local.Context(), func() { cancel(member.ErrClosed) })
	go func() {
		if s.local.Replica.Advanced().Until(ctx, s.local.Removed) == nil {
			cancel(s.local.WhyRemoved())
		}
	}()
	return ctx, func() { unhook(); cancel(nil) }
}

// Rouse has the strand look for its voters afresh, after the device has slept, been suspended or changed networks.
func (s *Strand) Rouse() {
	s.local.Courier.Forget()
	suspended := s.local.Device.Suspended.Load()
	s.feed.Pause(suspended)
	if suspended {
		s.local.Own.Rest()
	} else {
		s.Start()
	}
}

// Membership returns what the device has recorded of the strand.
func (s *Strand) Membership() *wire.Membership { return s.local.Membership() }

// Removed reports whether this device knows that it is no longer a member.
func (s *Strand) Removed() bool { return s.local.Removed() }

// NoteRemoval records that the device's removal has committed.
func (s *Strand) NoteRemoval() { s.local.NoteRemoval() }

// Hint says that a device at these relays may store the strand. It must still prove that it descends from the voters.
func (s *Strand) Hint(device ids.Device, relays []string) { s.circle.presence.Hint(device, relays) }

// Reconsider has the strand act on news of the node's disk.
func (s *Strand) Reconsider() {
	s.local.Replica.Advanced().Broadcast()
	s.local.Changed()
}

// Repair takes the replica out of service until its pages have been checked against a peer's.
func (s *Strand) Repair() { _ = s.local.Replica.Damage(store.ErrDamaged) }
