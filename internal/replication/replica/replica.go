// Package replica keeps one device's copy of a strand: a log of committed entries, and the pages that they lead to.
// It runs no application SQL, and doesn't care whether entries come from Raft or from a feed.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// ErrCopying says that the replica can't be read yet.
var ErrCopying = failure.New(failure.CatchingUp, "this device is still copying the strand; try again soon, or read remotely")

// State is a replica as of one log index. It is never changed.
type State struct {
	store.Mark
	Config *wire.Config
	// Roster is nil until the database has been copied.
	Roster *roster.Roster
	// Damaged says that the pages are not to be trusted until they have been repaired from a peer.
	Damaged bool
	// Diverged says that the pages hold commits which the strand lacks.
	Diverged bool

	lineage *lineage
}

// Usable reports whether the replica holds a whole, sound database of the strand's history.
func (s *State) Usable() bool { return s.whole() && !s.Diverged }

func (s *State) whole() bool { return s.Roster != nil && !s.Damaged }

// Council returns the voters.
func (s *State) Council() *wire.Council {
	chain := s.Config.GetCouncils()
	if len(chain) == 0 {
		return nil
	}
	return chain[len(chain)-1]
}

// Seat returns the group's seat with a Raft id, or nil.
func (s *State) Seat(id uint64) *wire.Seat {
	for _, seat := range s.Config.GetSeats() {
		if seat.GetId() == id {
			return seat
		}
	}
	return nil
}

// Admits reports whether a device may be given this state, or anything before it.
func (s *State) Admits(d ids.Device) bool { return s.Roster.Admits(d) }

// LogFrom returns the index after which a device may be given the log.
func (s *State) LogFrom(d ids.Device) uint64 {
	if !s.Admits(d) {
		return math.MaxUint64
	}
	return s.Roster.Devices.Get(d).LogFrom
}

// Removed reports whether a device was once a member and no longer is.
func (s *State) Removed(d ids.Device) bool { return s.Roster.HasRemoved(d) }

// Options configure a Replica.
type Options struct {
	Strand ids.Strand
	Disk   *store.Store
	Quota  *quota.Quota
	Pool   *engine.Pool
	Logger *slog.Logger
	// Memory is how many bytes the process may have, or 0 if that is not known.
	Memory int64
	// KeepLog says whether others may want old entries, and the index after which none may be dropped.
	// It may be called before Open has returned.
	KeepLog func(*State) (keep bool, pinned uint64)
	// BeforeTrim, if set, takes from the log whatever must outlast it, up to at least a state. If it fails, nothing is trimmed.
	BeforeTrim func(*State) error
	// Unpin ends the transfers to other devices of the states before an index.
	Unpin func(before uint64)
	// Changed is called when the roster, the configuration or the replica's health has changed. It must not block.
	Changed func()
	// NewTask makes a task of the node's loop. If it is nil, the replica has a loop of its own.
	NewTask func(run func()) *loop.Task
	// Panicked is as in [task.Report], for checkpoints and other background work.
	Panicked func(error)
	// Waiting, if set, is called on the goroutine that is about to wait for the disk, or to apply much.
	Waiting func()
	// Dormant, unless nil, is what was kept of the replica when it was last closed.
	Dormant *Dormant
}

// Replica is safe for concurrent use, but only one goroutine at a time may apply entries or install pages.
type Replica struct {
	Options
	log   *Log
	pages *store.Pages

	// mu keeps the pages' head and the state in step.
	mu       sync.Mutex
	state    atomic.Pointer[State]
	prepared []prepared
	watchers map[*Watcher]struct{}
	news     atomic.Pointer[news]
	tables   []string // changed by the last batch that named any
	advanced task.Signal
	// recent holds the checksums of the latest states, ending with the head's, and expected those of some to come.
	recent   []point
	expected []point
	trails   []*Trail

	// safe is the newest snapshot that a restart is sure to reach. Guarded by mu.
	safe     Snapshot
	securing *task.Worker
	secured  task.Signal

	upkeep       *task.Worker
	restTimer    *loop.Task
	awake, used  atomic.Bool
	checkpointed atomic.Uint64
	// logKept is the log's size in bytes when it was last trimmed.
	logKept atomic.Uint64
	laziness
	habits
	room
}

// Open loads a replica and replays its log. The replica of a strand that was never stored is empty.
func Open(o Options) (*Replica, error) {
	r := &Replica{Options: o, watchers: map[*Watcher]struct{}{}, tables: []string{engine.AnyTable}}
	r.upkeep, r.securing = task.NewGuardedWorker(o.Panicked, r.tidy), task.NewGuardedWorker(o.Panicked, r.secureHead)
	r.decoding = task.NewLongLock()
	if r.NewTask == nil {
		own := loop.New()
		own.Close() // so that it parks no goroutine
		r.NewTask = own.NewTask
	}
	r.restTimer = r.NewTask(r.upkeep.Kick).In(loop.Checkpoints) // one that is due for its size waits for nothing
	if r.Waiting == nil {
		r.Waiting = func() {}
	}
	var err error
	if r.log, err = openLog(o.Disk, o.Strand); err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	r.log.BeforeWaiting(r.Waiting)
	if r.pages, err = o.Disk.Pages(o.Strand); err != nil {
		return nil, fmt.Errorf("open the pages: %w", err)
	}
	r.state.Store(new(State))
	defer func() { r.Dormant = nil }()
	if err := r.reload(); err != nil && (!r.State().Damaged || !errors.Is(err, store.ErrDamaged)) {
		r.upkeep.Close()
		r.securing.Close()
		r.setSafe(Snapshot{})
		r.restTimer.Close()
		return nil, err
	}
	if o.Dormant == nil && r.bloated() {
		r.touch() // the last run stopped before it had given the disk back
	}
	if o.Dormant == nil && !r.awake.Load() {
		r.rest() // nothing was replayed, so no timer will
	}
	r.log.WhenPinning(r.Shed)
	return r, nil
}

// reload continues from the pages' head, after they were opened or replaced.
func (r *Replica) reload() error {
	r.Pool.Rest(r.Strand)
	head := r.pages.Head()
	defer head.Release()
	r.refusal.Store(nil) // these pages may be past the entries that didn't fit
	r.Quota.Count(r.Strand, int64(head.Count())*pages.Size)
	next := &State{Mark: head.Mark(), Config: new(wire.Config), lineage: newLineage()}
	if d := r.Dormant; d != nil && d.at == (point{next.Index, next.Checksum}) {
		next.Roster, r.rested = d.roster, d.rested
		r.freePages.Store(d.freePages)
	} else {
		r.noteFreePages(head)
	}
	divergence := r.log.State().GetDivergence()
	next.Diverged = divergence != wire.LogState_NONE
	if divergence == wire.LogState_KEPT {
		return r.reloadAbandoned(next, head)
	}
	if next.Index < r.log.State().GetBaseIndex() {
		return r.Damage(damage(errors.New("the pages are older than the log")))
	}
	if next.Index == 0 {
		return nil
	}
	if err := wire.Unmarshal(next.Meta, next.Config); err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	r.log.restartAt(next.Index, next.Term)
	if next.Roster == nil {
		if err := r.loadRoster(next, head, nil); err != nil {
			return r.Damage(err)
		}
	}
	// Readers wait until the replay is over, or they could see a position lower than one already shown.
	commit := r.log.State().GetCommit()
	next.Damaged = next.Index < commit
	r.checkpointed.Store(r.pages.Saved().Index) // an open that failed may have left the head ahead of it
	r.tables = []string{engine.AnyTable}
	r.begin(next)
	showable := r.log.Showable()
	err := r.replay(min(commit, showable), r.sync)
	if err == nil && showable < commit {
		// Nothing is shown until the disk has the rest, which an earlier start may have found in the kernel's cache and shown.
		err = r.replay(commit, func(uint64) error { return nil })
	}
	if err != nil {
		return r.Damage(err)
	}
	r.mu.Lock()
	sound := *r.State()
	sound.Damaged = false
	r.state.Store(&sound)
	r.mu.Unlock()
	if showable < commit {
		r.securing.Kick()
	} else {
		r.secureHead()
	}
	r.advanced.Broadcast()
	r.Changed()
	return nil
}

// replay applies the log up to an index.
func (r *Replica) replay(last uint64, secure func(index uint64) error) error {
	for r.State().Index < last {
		entries, err := r.log.toApply(r.State().Index, last)
		if err == nil {
			err = r.applyAll(entries, secure)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reloadAbandoned reads only the roster, by which the device finds its voters. The log may not belong to these pages.
func (r *Replica) reloadAbandoned(next *State, head pages.Source) error {
	if next.Damaged = next.Index == 0 || wire.Unmarshal(next.Meta, next.Config) != nil; !next.Damaged {
		err := r.loadRoster(next, head, nil)
		if next.Damaged = errors.Is(err, store.ErrDamaged); err != nil && !next.Damaged {
			return err
		}
	}
	r.begin(next)
	return nil
}

// begin makes the first state of a lineage the replica's.
func (r *Replica) begin(first *State) {
	if r.State().Diverged {
		r.setSafe(Snapshot{}) // the new history may not have got as far
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.State(); old.Diverged || old.History() != first.History() {
		r.expected = nil
	}
	r.postponed.Store(0)
	r.shedTo.Store(0)
	r.recent = []point{{first.Index, first.Checksum}}
	r.news.Load().note(first.Index, anything)
	r.state.Store(first)
	for w := range r.watchers {
		w.note(r.tables)
	}
}

// loadRoster reads the rows of the touched ids into s, or all rows given none.
func (r *Replica) loadRoster(s *State, src pages.Source, touched []string) error {
	before := s.Roster
	return r.Pool.System(r.base(s, src), func(sys programs.System) (err error) {
		if len(touched) == 0 {
			s.Roster, err = roster.Load(sys)
		} else {
			s.Roster, err = before.Refresh(sys, touched)
		}
		return err
	})
}

func (r *Replica) base(s *State, src pages.Source) engine.Base {
	return engine.Base{Strand: r.Strand, Epoch: s.lineage.id, Index: s.Index, Pages: src}
}

// damage marks an error as proof that the pages or the log are not as they should be. It passes nil through.
func damage(proof error) error {
	if proof == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", store.ErrDamaged, proof)
}

// Damage takes the replica out of service if cause is [store.ErrDamaged], and returns cause.
// No other error, such as a lack of memory or descriptors, says anything of the data: whoever met it tries again.
func (r *Replica) Damage(cause error) error {
	if errors.Is(cause, store.ErrDamaged) {
		r.withdraw(cause)
	}
	return cause
}

// withdraw takes the replica out of service until its pages are replaced.
func (r *Replica) withdraw(cause error) {
	r.mu.Lock()
	next := *r.State()
	first := !next.Damaged
	next.Damaged = true
	r.state.Store(&next)
	r.mu.Unlock()
	if first {
		r.Logger.Error("the replica is damaged and will be repaired from a peer", "cause", cause)
	}
	r.advanced.Broadcast()
	r.Changed()
}

// State returns what has been applied.
func (r *Replica) State() *State { return r.state.Load() }

// Log returns the replica's log.
func (r *Replica) Log() *Log { return r.log }

// Pages returns the page store, for copying. After installing pages in it, call Replaced.
func (r *Replica) Pages() *store.Pages { return r.pages }

// Advanced is broadcast whenever the state changes.
func (r *Replica) Advanced() *task.Signal { return &r.advanced }

// Wait returns once the replica is usable and has applied index.
func (r *Replica) Wait(ctx context.Context, index uint64) error {
	return r.advanced.Until(ctx, func() bool { s := r.State(); return s.Usable() && s.Index >= index })
}

// Snapshot is a state with its pages. It is a [pages.Source].
type Snapshot struct {
	*State
	*store.Snapshot
	replica *Replica
}

// Base describes the snapshot to the SQL engine.
func (s Snapshot) Base() engine.Base { return s.replica.base(s.State, s) }

// Read implements [pages.Source], and starts a repair if the disk has damaged the page.
func (s Snapshot) Read(n uint32, dst *pages.Page) error { return s.read(n, dst, s.ReadAndKeep) }

func (s Snapshot) read(n uint32, dst *pages.Page, fromDisk func(uint32, *pages.Page) error) error {
	if page := s.Lend(n); page != nil {
		*dst = *page
		return nil
	}
	s.replica.Waiting()
	return s.replica.Damage(fromDisk(n, dst))
}

// beforeChange is a snapshot as a delta reads it. Those pages are about to be replaced, so none is kept.
type beforeChange struct{ Snapshot }

func (s beforeChange) Read(n uint32, dst *pages.Page) error {
	return s.read(n, dst, s.Snapshot.Snapshot.Read)
}

// Head returns the newest snapshot, which the caller must Release. It must not be shown to an application: see Show.
func (r *Replica) Head() (Snapshot, error) {
	r.touch()
	return r.head()
}

func (r *Replica) head() (Snapshot, error) { return r.headIf((*State).Usable) }

func (r *Replica) headIf(fit func(*State) bool) (Snapshot, error) {
	if err := r.lockCaughtUp(); err != nil {
		return Snapshot{}, err
	}
	defer r.mu.Unlock()
	return r.lockedHead(fit)
}

func (r *Replica) lockedHead(fit func(*State) bool) (Snapshot, error) {
	state, head := r.State(), r.pages.Head()
	if !fit(state) || head.Mark().Index != state.Index {
		head.Release()
		return Snapshot{}, ErrCopying
	}
	return Snapshot{state, head, r}, nil
}

// Close checkpoints the pages, so that the next Open has nothing to replay.
func (r *Replica) Close() error {
	defer r.setUnsaved(0)
	defer r.setTransient(0, 0)
	defer r.setLingering(0)
	r.upkeep.Close()
	r.securing.Close()
	r.setSafe(Snapshot{})
	r.restTimer.Close()
	r.Pool.Rest(r.Strand)
	if !r.awake.Load() && r.State().Index == r.checkpointed.Load() {
		return nil
	}
	if err := r.checkpoint(); !errors.Is(err, store.ErrFull) && !store.MayPass(err) {
		return err
	}
	return nil // the log keeps the commits
}

// Erase deletes a closed replica from the disk. The caller has recorded that it is to go, and tries again after a failure.
func Erase(disk *store.Store, strand ids.Strand) error {
	if err := errors.Join(disk.DropPages(strand), disk.DropKept(strand)); err != nil { // first, since that needs no room
		return err
	}
	return disk.DropLog(strand)
}
