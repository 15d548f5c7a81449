// Package strand is one device's part in one strand. It joins the replica, Raft, the sequencer, the feed and the outbox,
// and moves between roles as the roster and the state of the disk demand.
package strand

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/discovery"
	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/follow"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/join"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/txn"
	"github.com/strandline/strandline/internal/wire"
)

// Device is what all the strands of one node share.
type Device struct {
	local.Device
	CopiesDir string
	Cores     *sequencer.Cores
	// Relays are the node's own, which any strand may try if those that it lists fail.
	Relays []string
	// Storing is called when the device finds that it stores a strand. It must not block.
	Storing func()
	// Serving comes from [txn.NewServing].
	Serving *txn.Serving

	// Liveness judges the other storage nodes, and elections paces this one's candidacies.
	Liveness  *consensus.Liveness
	elections consensus.Elections

	// OldSeats are those that were on the disk when the node started. No other can have forgotten anything.
	OldSeats map[uint64]bool

	backlogs backlogs
}

// ErrClosed ends whatever is waiting on a strand when its node stops.
var ErrClosed = local.ErrClosed

// Strand is safe for concurrent use.
type Strand struct {
	local   *local.Strand
	device  *Device
	id      ids.Strand
	log     *slog.Logger
	replica *replica.Replica
	courier *courier.Courier
	source  *feed.Source
	outbox  *outbox.Outbox

	transactions *txn.Manager
	reader       *txn.Reader
	submitter    *txn.Submitter
	remote       *txn.RemoteClient
	queries      *txn.Server
	feed         *follow.Feed
	copier       *follow.Copier
	playing      role.Role

	ctx context.Context //nolint:containedctx // the strand's lifetime
	// steward makes every change of role, one at a time.
	steward  *task.Worker
	chores   chores
	arbiter  *recovery.Arbiter
	joiner   *join.Joiner
	presence *discovery.Presence
	voting   voting

	voter     atomic.Pointer[voter]
	sequencer atomic.Pointer[sequencer.Sequencer]
	stopCopy  atomic.Pointer[context.CancelFunc]
	opened    atomic.Bool
	// exclusive is held by whoever replaces the pages or changes who applies entries.
	exclusive task.LongLock
	// noting is held while the roster is passed on.
	noting task.LongLock
	// leaderless says that the last search for a leader failed.
	leaderless atomic.Bool

	membership struct{ Load func() *wire.Membership }

	mu     sync.Mutex
	askers map[ids.Device]asker
}

// Open loads a strand. Nothing happens until Start.
func Open(d *Device, id ids.Strand, m *wire.Membership) (*Strand, error) {
	s := &Strand{device: d, id: id, askers: map[ids.Device]asker{}}
	s.exclusive, s.noting = task.NewLongLock(), task.NewLongLock()
	s.steward = task.NewWorker(s.adjust)
	l, err := local.Open(&d.Device, id, m, local.Hooks{
		Changed: s.changed, Receive: s.Receive, Heard: s.heard, LookUp: func() { s.once(&s.chores.lookUp, s.presence.LookUp) },
	})
	if err != nil {
		return nil, err
	}
	s.local, s.log, s.replica, s.courier, s.ctx, s.membership.Load = l, l.Log, l.Replica, l.Courier, l.Context(), l.Membership
	s.source = feed.NewSource(feed.SourceOptions{
		Replica: s.replica, Paths: d.Network, Encode: l.Encode, Current: func() bool { return s.voter.Load() != nil },
	})
	s.feed, s.copier, s.remote = follow.NewFeed(l, s.source.Applied), follow.NewCopier(l), txn.NewRemoteClient(l)
	s.submitter, err = txn.OpenSubmitter(l, s.feed)
	if err != nil {
		l.Cancel(err)
		s.source.Close()
		return nil, errors.Join(err, s.replica.Close())
	}
	s.reader = txn.NewReader(l, s.feed, s.copier, s.remote, s.submitter.Outbox)
	s.queries = txn.NewServer(s.reader, d.Serving, func() bool { return s.voter.Load() != nil })
	s.arbiter, s.presence = s.newArbiter(), s.newPresence()
	s.joiner = s.newJoiner()
	s.outbox, s.transactions = s.submitter.Outbox, txn.New(s.reader, s.submitter)
	s.finishOldMove(m)
	s.exclusive.Lock()
	s.takeRole()
	s.exclusive.Unlock()
	s.noteRoster()
	s.opened.Store(true)
	s.reportLosses()
	s.steward.Kick()
	return s, nil
}

// Start has a strand find out what it has missed, and send what it has queued.
func (s *Strand) Start() {
	if s.voter.Load() != nil {
		s.courier.Probe(wire.Probe_CURIOUS)
	}
	s.outbox.Kick()
	s.arbiter.Start()
}

// Close stops the strand. Transactions still in doubt go to the outbox first.
func (s *Strand) Close() error {
	s.local.Cancel(ErrClosed)
	s.steward.Close()
	s.transactions.Close()
	s.outbox.Close()
	s.exclusive.Lock()
	s.dropRole()
	s.exclusive.Unlock()
	s.local.Wait()
	s.queries.Close()
	s.source.Close()
	s.local.Own.Close()
	return s.replica.Close()
}

// Erase closes the strand, and deletes its replica.
func (s *Strand) Erase() error {
	_ = s.Close() // its last checkpoint no longer matters
	s.presence.Withdraw()
	return replica.Erase(s.device.Disk, s.id)
}

// ID returns the strand's identity.
func (s *Strand) ID() ids.Strand { return s.id }

// Name returns what the strand is called on this device.
func (s *Strand) Name() string { return s.membership.Load().GetName() }

// Member returns the member for whom this device acts, once it has joined.
func (s *Strand) Member() string {
	if r := s.replica.State().Roster; r != nil {
		return r.Devices[s.device.Self].Member
	}
	return s.membership.Load().GetMember()
}

// Roster returns the roster as of the local replica, or the outline of a device that has none.
func (s *Strand) Roster() (*roster.Roster, error) {
	if r := s.knownState().Roster; r != nil {
		return r, nil
	}
	return nil, replica.ErrCopying
}

// View describes the voters for an invitation, whose holder starts trusting from there.
func (s *Strand) View() []byte {
	c := s.courier.Voters()
	return wire.Marshal(council.Renumbered(c, c.GetNumber(), council.Devices(c)...))
}

// Closed returns a channel that is closed once the strand is.
func (s *Strand) Closed() <-chan struct{} { return s.ctx.Done() }

// WhileMember returns a context that also ends, with the reason, when the device is removed or the strand closes.
func (s *Strand) WhileMember(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unhook := context.AfterFunc(s.ctx, func() { cancel(ErrClosed) })
	go func() {
		if s.replica.Advanced().Until(ctx, s.Removed) == nil {
			cancel(errRemoved)
		}
	}()
	return ctx, func() { unhook(); cancel(nil) }
}

// Rouse has the strand look for its voters afresh, after the device has slept, been suspended or changed networks.
func (s *Strand) Rouse() {
	s.courier.Forget()
	suspended := s.device.Suspended.Load()
	s.feed.Pause(suspended)
	if suspended {
		s.local.Own.Rest()
	} else {
		s.Start()
	}
}

// Resign passes on the leadership of a busy strand, and reports whether it has begun to.
func (s *Strand) Resign() bool {
	v := s.voter.Load()
	return v != nil && v.group.Resign()
}

func (s *Strand) changed() {
	if s.opened.Load() {
		s.steward.Kick()
	}
}

// Membership returns what the device has recorded of the strand.
func (s *Strand) Membership() *wire.Membership { return s.local.Membership() }

// Removed reports whether this device knows that it is no longer a member.
func (s *Strand) Removed() bool { return s.local.Removed() }

// KeepsNoCopy reports whether the device does without a replica.
func (s *Strand) KeepsNoCopy() bool { return s.local.KeepsNoCopy() }

// NoteRemoval records that the device's removal has committed.
func (s *Strand) NoteRemoval() { s.local.NoteRemoval() }
