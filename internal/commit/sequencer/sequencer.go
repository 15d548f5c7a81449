// Package sequencer is the leader's work: it runs transactions one after another on the head of the order, cuts
// batches, and gives out verdicts once a batch has been committed.
//
// It works as a task of the node's loop, which runs SQL, encodes a batch and proposes it, and never waits for a quorum.
// In a heavy strand a second task encodes and proposes, so that the two can have a core each.
package sequencer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// idleAfter is how long the head's caches outlive the last transaction. Many strands then drop theirs in one waking.
	idleAfter, idleGrid = 3 * time.Second, time.Second / 4
)

// ErrNotLeading refuses a transaction that has reached the wrong voter.
var ErrNotLeading = failure.New(failure.NoQuorum, "the storage member that was asked does not lead")

// Options configure a Sequencer.
type Options struct {
	Strand ids.Strand
	Self   ids.Device
	// Level is the program's. The strand is raised to it before anything else is done.
	Level level.Level
	// Term is the Raft term of every entry that Propose appends.
	Term    uint64
	Replica *replica.Replica
	Pool    *engine.Pool
	Cores   *Cores
	Intake  *Intake
	// Waits may be nil.
	Waits *waits.Recorder
	// NewTask makes a task of the node's loop. If it is nil no task does anything, so that a test can take their place.
	NewTask func(run func()) *loop.Task
	// Panicked is as in [task.Report], for the work that runs beside those tasks.
	Panicked func(error)
	// Propose appends to the log. After it has failed once it always fails.
	Propose func(data []byte) (index uint64, err error)
	// RosterAhead is given the roster after each batch that changes it, before that is proposed. It may be nil.
	RosterAhead func(*roster.Roster)
	// Abandon is called if the sequencer can't go on.
	Abandon func()
	// Short is called when a transaction has been refused because this machine lacks the means to run it.
	Short func(cause error)
	// HasMostMemory reports whether every other storage device has said that it has no more than this one.
	HasMostMemory func() bool
	// Room bounds the strand's size. Disks bounds the pages that it has in use, and has no overdraft for an admin.
	// Transients bounds the disk that one write takes until it is saved.
	// Credits falls short of [quota.Unlimited] by the pages of the overdrafts that other strands have taken.
	// Unasked bounds the size that a write may reach without asking the voters afresh.
	Room, Disks, Transients, Credits, Unasked Room
	// Memory is how many bytes the process may have, or 0 if that is not known.
	Memory int64
	// Temp takes the pages of an overhaul. OverhaulFrom, unless 0, is for tests: how many a program must change to become one.
	Temp         dbfile.TempSpace
	OverhaulFrom int
	// Oversized outlives the tenure.
	Oversized *Oversized
	Seated    func(ids.Device) bool
	// CanGoOnWith is as in [roster.Context].
	CanGoOnWith func(stays func(ids.Device) bool, index uint64) bool
	// Now bounds the real time by the voters' clocks.
	Now func() (earliest, latest time.Time)
	// Countdown has timed the invitations that were open before the tenure.
	Countdown roster.Countdown
	// SoleClock is what else is known of the time, if this is the only voter. It may be nil.
	SoleClock func() roster.SoleClock
	// RelayClocks reads the clocks of the strand's relays. It may be nil.
	RelayClocks func() []time.Time
	// Incarnation names this device's runs since its disk last started unproven. Unproven says that this run is
	// the one that did, and OldSeat that its seat is from an earlier run.
	Incarnation       uint64
	Unproven, OldSeat bool
	// LacksLeaps reports whether a device is known to run a program that can't keep a changelog across a leap. It may be nil.
	LacksLeaps func(ids.Device) bool
	// LevelOf goes by a device's last handshake.
	LevelOf func(ids.Device) level.Level
	// BackedUp reports whether entries are waiting for room on the links to a majority. It may be nil.
	BackedUp func() bool
	// WakeUp has a device woken, without waiting. It is nil if this node wakes none.
	WakeUp func(ids.Strand, roster.PushAddress)
	// SeekResults looks in the voters' logs for the results at some positions, which an index covers. It doesn't block,
	// and calls done with those that it has found. It may be nil.
	SeekResults func(index uint64, positions []uint64, done func(map[uint64][]byte))
	// SendEarly is given verdicts whose entry has just been proposed, and the checksum after it. It keeps none, and may be nil.
	SendEarly func(index uint64, after pages.Checksum, wanted []EarlyVerdicts)
	Send      wire.Sender
	Logger    *slog.Logger
}

// Sequencer serves one tenure of one leader. It is safe for concurrent use.
type Sequencer struct {
	Options
	// nonce names this tenure. A term would not do: a rollback can use one twice.
	nonce  uint64
	ctx    context.Context //nolint:containedctx // the tenure's lifetime
	cancel context.CancelFunc
	task   *loop.Task
	// warming says that a transaction is on its way.
	warming atomic.Bool
	// workers are the goroutines of trials and other rare work. Only the task starts them.
	workers sync.WaitGroup
	born    time.Time
	flights flights
	sweeper *loop.Task
	// clearCommit is how long the latest commit took that no link held up.
	clearCommit atomic.Int64
	// batching says that a batch is open, which may be waiting for another to land.
	batching atomic.Bool
	// overhauling says that the head has an overhaul.
	overhauling atomic.Bool
	large       largeResults
	clock       clock
	trials      docket
	// These belong to the task. The head is nil until the tenure's first work.
	head              *head
	turn, backlogTurn turn
	countdown         roster.Countdown
	stages            stages
	company           company

	mu      sync.Mutex
	queue   queue
	rounds  contention.Rounds[*chain]
	running bool      // the task has been kicked since the strand was last idle
	working time.Time // when the present job began
	// releasedAt is when a job that was held for a trial or a chunk last went on.
	releasedAt time.Time
	// paused is how long, in all, jobs have outrun their first budgets.
	paused time.Duration
	// hushed is since when only rounds may run, or zero.
	hushed   time.Time
	sweepDue bool
	// held has the time at which each transaction that awaits its answer arrived, on the waiting clock.
	held map[jobID]time.Duration
	// counted says that the strand is among those that the Intake has waiting.
	counted bool
	floods  floodReports
	haste   map[ids.Device]Haste
}

// New returns a sequencer for a replica that has applied its whole log.
func New(o Options) *Sequencer {
	if o.NewTask == nil {
		own := loop.New()
		own.Close() // so that it keeps no goroutine
		o.NewTask = func(func()) *loop.Task { return own.NewTask(func() {}) }
	}
	if o.Cores == nil {
		o.Cores = new(Cores)
	}
	s := &Sequencer{Options: o, nonce: ids.Nonce(), born: time.Now(), countdown: o.Countdown, queue: newQueue(), held: map[jobID]time.Duration{}}
	s.task, s.sweeper = s.newTask(s.step).In(loop.Payments), s.newTask(s.sweep)
	s.turn = turn{cores: o.Cores, granted: s.task.Kick}
	s.backlogTurn = turn{cores: o.Cores.forBacklogs(), granted: s.task.Kick}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Stop ends the tenure without waiting. Transactions that have not run are refused.
func (s *Sequencer) Stop() {
	s.cancel()
	s.task.Kick()
}

// Wait returns once a stopped sequencer has let go of the replica.
func (s *Sequencer) Wait() {
	s.task.Close()
	s.sweeper.Close()
	if s.head != nil {
		defer s.head.close()
	}
	defer s.workers.Wait()
	s.letGo() // its last step has done so, unless the strand had panicked
}

// Submit queues a device's transactions. Each is later refused or given a verdict, unless leadership is lost first.
func (s *Sequencer) Submit(from ids.Device, m *wire.Submit) {
	member, err := s.memberOf(from, m)
	if err != nil {
		Refuse(s.Send, from, m, err)
		return
	}
	var refused []*job
	task.Locked(&s.mu, func() {
		s.noteHaste(member, from, m)
		// Another tenure's deadline may have passed, whatever this one's clock says. A sender that still waits will ask again.
		if s.ctx.Err() != nil || (m.GetDeadlineMs() != 0 && m.GetDeadlineTerm() != s.Term) {
			err = ErrNotLeading
		} else if s.holdChain(member, from, m) {
			return
		}
		for _, tx := range m.GetTransactions() {
			j := &job{from: from, submit: m, tx: tx, came: time.Now()}
			if err == nil {
				err = s.admit(member, j)
			}
			if err != nil {
				refused = append(refused, j)
			}
		}
		if len(refused) < len(m.GetTransactions()) {
			s.start()
		}
	})
	s.refuse(err, refused...)
}

// Busy reports whether long work is holding verdicts up.
func (s *Sequencer) Busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, dirty, _ := s.flights.load()
	onTrial := slices.ContainsFunc(s.queue.waiting, func(l *line) bool { return l.paused })
	// A staged write waits its turn between chunks, and a device that asked only at such moments would give up on it.
	return onTrial || time.Since(s.releasedAt) < timing.Search/2 || dirty > maxFlightPages/8 || !s.working.IsZero() && time.Since(s.working) > firstBudget
}

// Flying reports whether any batch is waiting to commit.
func (s *Sequencer) Flying() bool { return s.flights.count() > 0 }

// Warm opens the head while a transaction is still on its way.
func (s *Sequencer) Warm() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil && !s.running {
		s.warming.Store(true)
		s.start()
	}
}

// start has the task run. The caller holds the lock.
func (s *Sequencer) start() {
	s.running = true
	s.task.Kick()
}

// memberOf picks the queue. Strangers and removed devices share one, and may send only small things.
func (s *Sequencer) memberOf(from ids.Device, m *wire.Submit) (string, error) {
	state := s.Replica.State()
	if state.Admits(from) {
		return state.Roster.Devices.Get(from).Member, nil
	}
	if txs := m.GetTransactions(); !state.Removed(from) && (len(txs) != 1 || !roster.IsRedeem(txs[0].GetOp())) {
		return "", failure.New(failure.Forbidden, "this device is not a member of the strand")
	}
	return outsiders, nil
}
