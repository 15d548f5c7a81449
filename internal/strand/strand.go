// Package strand is one device's part in one strand. It joins the replica, Raft, the sequencer, the feed and the outbox,
// and moves between roles as the roster and the state of the disk demand.
package strand

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/discovery"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/join"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/quota"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/txn"
	"github.com/strandline/strandline/internal/wire"
	"github.com/strandline/strandline/internal/witness"
)

// Device is what all the strands of one node share.
type Device struct {
	Key       ed25519.PrivateKey
	Self      ids.Device
	CopiesDir string
	Disk      *store.Store
	Pool      *engine.Pool
	Cores     *sequencer.Cores
	Witness   *witness.Witness
	Donor     *catchup.Donor
	Quota     *quota.Quota
	Network   link.Network
	Now       func() time.Time
	Logger    *slog.Logger
	// Relays are the node's own, which any strand may try if those that it lists fail.
	Relays  []string
	Metrics *Metrics
	// Storing is called when the device finds that it stores a strand. It must not block.
	Storing func()
	// RemoteReads comes from [NewRemoteReads].
	RemoteReads *task.Turns[ids.Device]
	// Call sends one request and waits for its reply. Only a remote read is promised anything.
	Call func(ctx context.Context, to ids.Device, lane link.Lane, strand ids.Strand, call *wire.Call, promised Promise) (*wire.Reply, error)

	// Liveness judges the other storage nodes, and elections paces this one's candidacies.
	Liveness  *consensus.Liveness
	elections consensus.Elections

	// OldSeats are those that were on the disk when the node started. No other can have forgotten anything.
	OldSeats map[uint64]bool

	backlogs backlogs
	retries  courier.Budget
	sessions txn.Sessions

	Suspended, Metered atomic.Bool
	// NetworkChanged is broadcast after either of those has changed.
	NetworkChanged task.Signal
}

// Strand is safe for concurrent use.
type Strand struct {
	device  *Device
	id      ids.Strand
	log     *slog.Logger
	replica *replica.Replica
	courier *courier.Courier
	source  *feed.Source
	outbox  *outbox.Outbox
	direct  numbering

	transactions *txn.Manager
	outline      outline

	ctx    context.Context //nolint:containedctx // the strand's lifetime
	cancel context.CancelCauseFunc
	// steward makes every change of role, one at a time.
	steward  *task.Worker
	busy     sync.WaitGroup
	chores   chores
	arbiter  *recovery.Arbiter
	joiner   *join.Joiner
	presence *discovery.Presence
	voting   voting

	// sendFollow outlasts the followers, so that its numbers do.
	sendFollow wire.Sender

	voter     atomic.Pointer[voter]
	sequencer atomic.Pointer[sequencer.Sequencer]
	follower  atomic.Pointer[feed.Follower]
	copying   atomic.Pointer[catchup.Progress]
	stopCopy  atomic.Pointer[context.CancelFunc]
	opened    atomic.Bool
	// mustReach, unless 0, is an index that only a copy can bring the replica to.
	mustReach atomic.Uint64
	// exclusive is held by whoever replaces the pages or changes who applies entries.
	exclusive task.LongLock
	// noting is held while the roster is passed on.
	noting task.LongLock
	// leaderless says that the last search for a leader failed.
	leaderless atomic.Bool
	// acknowledged is the log index of this device's latest commit.
	acknowledged atomic.Uint64
	// forgetful says that a crash may have erased the memory of later ones. The next read index covers them.
	forgetful atomic.Bool
	// saved says that Close has put those two on disk.
	saved atomic.Bool

	saving     sync.Mutex
	membership atomic.Pointer[wire.Membership]

	mu     sync.Mutex
	askers map[ids.Device]asker
}

// ErrClosed ends whatever is waiting on a strand when its node stops.
var ErrClosed = store.ErrClosed

// MembershipPrefix starts the key of each strand's [wire.Membership].
const MembershipPrefix = 's'

// SaveMembership durably records a strand that isn't open.
func SaveMembership(disk *store.Store, id ids.Strand, m *wire.Membership) error {
	batch := disk.NewBatch()
	batch.Set(append([]byte{MembershipPrefix}, id[:]...), wire.Marshal(m))
	return batch.Commit(true)
}

// Open loads a strand. Nothing happens until Start.
func Open(d *Device, id ids.Strand, m *wire.Membership) (*Strand, error) {
	s := &Strand{device: d, id: id, log: d.Logger.With("strand", m.GetName()), askers: map[ids.Device]asker{}, direct: newNumbering()}
	s.exclusive, s.noting = task.NewLongLock(), task.NewLongLock()
	s.membership.Store(m)
	s.sendFollow = feed.Numbered(s.send)
	s.acknowledged.Store(m.GetAcknowledged())
	s.forgetful.Store(m.GetForgetful())
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.steward = task.NewWorker(s.adjust)
	err := s.prepareWithoutCopy(m)
	if err == nil {
		s.replica, err = replica.Open(replica.Options{
			Strand: id, Disk: d.Disk, Quota: d.Quota, Pool: d.Pool, Logger: s.log, KeepLog: s.keepLog, Changed: s.replicaChanged,
		})
	}
	if err == nil {
		s.transactions = txn.New(s.ctx, txnHost{s}, s.replica, d.Pool)
		s.source = feed.NewSource(feed.SourceOptions{
			Replica: s.replica, Paths: d.Network, Encode: s.encode, Current: func() bool { return s.voter.Load() != nil },
		})
		s.courier = courier.New(courier.Options{
			Paths: d.Network, Budget: &d.retries,
			Strand: id, Send: s.post, Council: m.GetCouncil(), JoinedAt: func() uint64 { return s.membership.Load().GetJoinedAt() },
			Learned: s.learned, Heard: s.heard, Crowded: s.isCrowded,
			LookUp: func() { s.once(&s.chores.lookUp, s.presence.LookUp) },
		})
		s.arbiter, s.presence = s.newArbiter(), s.newPresence()
		s.joiner = s.newJoiner()
		s.outbox, err = outbox.Open(outbox.Options{
			Strand: id, Disk: d.Disk, Courier: s.courier, Now: d.Now, Logger: s.log, MaySend: s.maySend,
			Committed: s.noteOwnCommits, Settled: s.settled,
		})
	}
	if err != nil {
		s.cancel(err)
		if s.replica != nil {
			s.source.Close()
			err = errors.Join(err, s.replica.Close())
		}
		return nil, err
	}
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

func (s *Strand) replicaChanged() {
	if s.opened.Load() {
		s.steward.Kick()
	}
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
	s.mu.Lock()
	s.cancel(ErrClosed)
	s.mu.Unlock()
	s.steward.Close()
	s.transactions.Close()
	s.outbox.Close()
	s.exclusive.Lock()
	s.dropRole()
	s.exclusive.Unlock()
	s.busy.Wait()
	s.device.sessions.Close(s.id)
	s.source.Close()
	s.saveOwnCommits()
	return s.replica.Close()
}

// Erase closes the strand, and deletes its replica.
func (s *Strand) Erase() error {
	_ = s.Close() // its last checkpoint no longer matters
	s.presence.Withdraw()
	return replica.Erase(s.device.Disk, s.id)
}

// enter registers work that Close must wait for, unless the strand is closed. The caller ends it with s.busy.Done.
func (s *Strand) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.busy.Add(1)
	return true
}

// spawn runs fn in the background, unless the strand is closed.
func (s *Strand) spawn(fn func()) {
	if s.enter() {
		go func() {
			defer s.busy.Done()
			fn()
		}()
	}
}

// bind returns a context that also ends when the strand closes, and holds Close back until done is called.
func (s *Strand) bind(ctx context.Context) (_ context.Context, done func(), _ error) {
	if !s.enter() {
		return nil, nil, ErrClosed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.ctx, func() { cancel(ErrClosed) })
	return ctx, func() { stop(); cancel(nil); s.busy.Done() }, nil
}

// remember changes the membership, durably.
func (s *Strand) remember(change func(*wire.Membership)) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	before := s.membership.Load()
	next := proto.CloneOf(before)
	if change(next); proto.Equal(before, next) {
		return nil
	}
	if err := SaveMembership(s.device.Disk, s.id, next); err != nil {
		s.log.Error("the strand's membership was not saved", "error", err)
		return err
	}
	s.membership.Store(next)
	s.steward.Kick()
	s.replica.Advanced().Broadcast()
	return nil
}

func (s *Strand) send(to ids.Device, lane link.Lane, e *wire.Envelope) {
	s.post(courier.Message{To: to, Lane: lane, Envelope: e})
}

// post is send for a message that may have a deadline or a key.
func (s *Strand) post(m courier.Message) {
	s.transmit(m.To, m.Envelope, link.Message{Lane: m.Lane, Deadline: m.Deadline, Key: m.Key})
}

// transmit sends an envelope as the data of a message.
func (s *Strand) transmit(to ids.Device, e *wire.Envelope, m link.Message) {
	s.stamp(e)
	if to == s.device.Self {
		s.Receive(to, e)
		return
	}
	e.Strand = s.id[:]
	s.device.Metrics.Sent(e)
	m.Data = wire.Marshal(e)
	s.device.Network.Send(to, m)
}

// encode is send for a message that may go to many other devices.
func (s *Strand) encode(e *wire.Envelope) func(to ids.Device, m link.Message) {
	s.stamp(e)
	e.Strand = s.id[:]
	data := wire.Marshal(e)
	return func(to ids.Device, m link.Message) {
		s.device.Metrics.Sent(e)
		m.Data = data
		s.device.Network.Send(to, m)
	}
}

func (s *Strand) keepLog() (keep bool, pinned uint64) {
	pinned, isPinned := s.device.Donor.OldestPin(s.id)
	if !isPinned {
		pinned = math.MaxUint64
	}
	state := s.replica.State()
	return state.Roster == nil || state.Roster.Devices[s.device.Self].Storage, pinned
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

// Outbox returns the strand's queued writes.
func (s *Strand) Outbox() *outbox.Outbox { return s.outbox }

// Watcher collects the tables that commits change.
type Watcher = replica.Watcher

// Watch returns a Watcher, which the caller must Close. While one is open, the device checks that its feed is alive.
func (s *Strand) Watch() *Watcher {
	w := s.replica.Watch()
	s.need(0)
	return w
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

// Removed reports whether this device knows that it is no longer a member.
func (s *Strand) Removed() bool { return s.membership.Load().GetRemoved() }

var errRemoved = failure.New(failure.Removed, "this device has been removed from the strand")

// Rouse has the strand look for its voters afresh, after the device has slept, been suspended or changed networks.
func (s *Strand) Rouse() {
	s.courier.Forget()
	suspended := s.device.Suspended.Load()
	if f := s.follower.Load(); f != nil {
		f.Pause(suspended)
	}
	if !suspended {
		s.Start()
	}
}

// Resign passes on the leadership of a busy strand, and reports whether it has begun to.
func (s *Strand) Resign() bool {
	v := s.voter.Load()
	return v != nil && v.group.Resign()
}
