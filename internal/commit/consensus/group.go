// Package consensus runs one strand's Raft group on one storage member. It knows nothing of SQL.
//
// A Group has no goroutine or timer of its own. Each message or proposal is stepped under a mutex, and what Raft wants done is
// added to the log's memory, and sent once the mutex is released. The node's loop calls it back when the log is durable,
// when entries are to be applied, and when something falls due.
// The groups of one node share a [Liveness], which judges other nodes, and [Elections], which paces their candidacies.
package consensus

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// ErrNotLeading means that this member doesn't lead, or no longer in the tenure that the caller named.
var ErrNotLeading = errors.New("not the leader")

// Log is the group's durable log.
type Log interface {
	State() *wire.LogState
	// Entries fails with [raft.ErrCompacted] or [raft.ErrUnavailable] if it lacks the first, and Term only then.
	Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	// Add appends in memory, where the methods above find it at once. It returns a mark, which is higher than any before.
	Add(entries []*raftpb.Entry, term, vote, commit uint64) (mark uint64)
	// Backlogged reports whether so much waits for the disk that no more should be added.
	Backlogged() bool
	// Flush has the log made durable up to a mark, and then kicks a task. That may be put off for a while, to share a sync.
	Flush(mark uint64, within time.Duration, then *loop.Task)
	// Durable returns the mark up to which a restart would find the log. It is called outside the group's lock, and may wait.
	Durable() (mark uint64, err error)
}

// Host is the node around a Group.
type Host interface {
	// Apply applies committed entries and returns the configuration after them.
	Apply(entries []*raftpb.Entry) (*wire.Config, error)

	// The next five are called one at a time, in order, and outside the group's lock. They must not block.

	// Post may change the message, but must not keep it.
	Post(Message)
	// Lead begins a tenure: this member leads, and has applied everything in its log. Yield ends it.
	Lead(Tenure)
	Yield()
	// Lonely is called about once a second while the group wants a leader and has none, and when an idle leader
	// has long called a member in vain.
	Lonely()
	// Halt says that the group has stopped for good, and why.
	Halt(Trouble, error)

	// The rest are questions, asked under the group's lock. They must not block or call the Group.

	// DiskFull reports whether new entries must be refused.
	DiskFull() bool
	// Takes reports whether this member has room for a leader's entries.
	// The leader has committed up to an index.
	Takes(entries []*raftpb.Entry, commit uint64) bool
	// Cramped reports whether the strand has filled the room that a member has for it. Such a member would lead badly.
	Cramped(ids.Device) bool
	// Fit reports whether this member could serve the strand, if it took the lead from a slower one.
	Fit() bool
}

// Message is something for another member. Its other fields are as in [link.Message].
type Message struct {
	To        ids.Device
	Peer      *wire.Peer
	Lane      link.Lane
	Deadline  time.Time
	Unhurried bool
	MayWait   bool
	// After, for a message with entries, is the leader's term and the index that they follow.
	After Position
}

// Trouble is why a group halts.
type Trouble int

// The troubles.
const (
	// Behind means that the leader's log no longer reaches back to this member, which must copy pages.
	Behind Trouble = iota
	// Forgetful means that this member has lost entries that it acknowledged, and must give up its seat.
	Forgetful
	// Diverged means that the leader's log contradicts entries that this member has applied.
	Diverged
	// Failed is any other error or panic. It proves nothing about the log, so the group may be opened again.
	Failed
)

// Tenure is an unbroken run of one leader's proposals. Once one is dropped, so are all later ones of that tenure.
type Tenure struct {
	Term uint64
	// Cause is that of the term's election, unless the group has been closed since.
	Cause  Cause
	serial uint64
}

// Options configure a Group.
type Options struct {
	Strand ids.Strand
	Key    ed25519.PrivateKey
	Seat   uint64
	// Applied is the index that the replica has reached, and Config the configuration there.
	Applied uint64
	Config  *wire.Config
	// Floor is the end of the best log that any voter had when this one was last in doubt. It stands in for whatever
	// this member may have forgotten: no candidate with less gets its vote, not even itself.
	Floor Position
	Log   Log
	// Unsynced, unless 0, is the mark of what an earlier group has added to the log, and is not yet durable.
	Unsynced uint64
	Host     Host
	// Barred, unless nil, reports whether a voter must not lead. If elected it begins no tenure, and only hands over.
	// It is asked under the group's lock.
	Barred func(ids.Device) bool
	// HandedOver, unless nil, is told under that lock that a leader has named this member its heir, and so finds it not barred.
	HandedOver func()
	// Forged, unless nil, reports whether a chain of councils is not the strand's. A voter signs no successor to such a one.
	Forged func(ids.Strand, []*wire.Council) bool
	// Liveness, Vitals and Elections are the same for all the groups of a node.
	Liveness  *Liveness
	Vitals    *vitals.Monitor
	Elections *Elections
	Logger    *slog.Logger
	// NewTask returns a task of the node's loop.
	NewTask func(run func()) *loop.Task
}

// Group is one member's part in a Raft group. It is safe for concurrent use.
type Group struct {
	Options
	// Each job has a task of its own, so that a replica which is stuck holds up no acknowledgement and no handover.
	syncer, applier, looker, teller *loop.Task

	mu     sync.Mutex
	halted bool
	// now is when the lock was taken for the present step.
	now time.Time
	raftState
	participants participants
	voterCount   int
	removal      removal

	// acknowledged is what this follower last told its leader that it has, unless a heartbeat has come since.
	acknowledged Position

	// cause is why it last stood.
	cause   Cause
	tenure  Tenure
	leading bool
	barrier uint64 // a tenure begins once this index is applied
	// held is the data of the entries that are to follow last, in this term. See [Group.Propose].
	held [][]byte

	effects
	writes
	owing
	clock
	following
	candidacy
	challenging
	leadership
	seating
	news
}

// Position names an entry of the log.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p would lose an election to one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Open starts a group asleep.
func Open(o Options) (*Group, error) {
	g := &Group{Options: o}
	g.syncer, g.applier, g.looker = o.NewTask(g.keepPromises), o.NewTask(g.applyCommitted), o.NewTask(func() { g.do(g.look) })
	g.teller = o.NewTask(func() { g.do(g.tellLate) })
	g.emitted.L = &g.mu
	if g.loadState(); g.commit > g.last || g.Applied < o.Log.State().GetBaseIndex() {
		return nil, fmt.Errorf("the log doesn't go on from entry %d, which has been applied", g.Applied)
	}
	g.applicable = g.last
	g.noteSeats()
	if err := g.eachEntry(g.commit+1, g.last, g.removal.note); err != nil {
		return nil, err
	}
	g.joinPanel()
	if o.Unsynced != 0 {
		g.do(func() { g.await(write{mark: o.Unsynced}) })
	}
	return g, nil
}

func (g *Group) endTenure() {
	g.barrier, g.endorsing = g.last+uint64(len(g.held)), nil
	if g.leading {
		g.leading = false
		g.tell()
		g.later(g.Host.Yield)
	}
}

func (g *Group) maybeBeginTenure() {
	g.proposeHeld()
	if g.leading || g.halted || !g.isLeader() || g.Applied < g.barrier || g.handingOver {
		return
	}
	if g.barred(g.Seat) {
		g.passOn()
		return
	}
	if time.Now().Before(g.resumeAt) {
		g.lookAt(g.resumeAt)
		return
	}
	g.leading, g.tenure = true, Tenure{Term: g.term, Cause: g.cause, serial: g.tenure.serial + 1}
	g.changeIndex = min(g.changeIndex, g.Applied) // a later one was overwritten
	tenure := g.tenure
	g.later(func() { g.Host.Lead(tenure) })
}

// Propose appends data to the log and returns its index. It keeps the data. The entry there is this one if it has the tenure's term.
//
// While a change of seats is unapplied, the data is held back from Raft. So whoever gets a later write also hears that the
// change has committed. Otherwise a removed voter and a clone's original, which have not heard, could commit that write as
// the former voters. The index stays true, since no other entry is proposed in this term until all held data has been.
func (g *Group) Propose(t Tenure, data []byte) (index uint64, err error) {
	err = ErrNotLeading
	g.do(func() {
		if !g.leading || g.tenure != t {
			return
		}
		next := g.last + uint64(len(g.held)) + 1
		if g.changeIndex > g.Applied {
			g.held = append(g.held, data)
		} else {
			g.propose(data)
		}
		index, err, g.abandoned = next, nil, 0
	})
	return index, err
}

func (g *Group) propose(data []byte) {
	g.extend(raftpb.EntryNormal, data)
	g.proposed = g.active
	g.panel.Worked(g.active, g.device(g.Seat), len(data))
}

// proposeHeld runs before a tenure begins, and after each entry has been applied. The log must not grow during a handover.
func (g *Group) proposeHeld() {
	if len(g.held) == 0 || g.halted || g.changeIndex > g.Applied || g.handingOver {
		return
	}
	held := g.held
	g.held = nil
	for _, data := range held {
		g.propose(data)
	}
}

// Abandon ends a tenure whose proposer can't go on. Another begins once the log has been applied, here or,
// if that one fails too, on another voter.
func (g *Group) Abandon(t Tenure) {
	g.do(func() {
		if g.leading && g.tenure == t {
			g.abandoned++
			g.endTenure()
			g.resumeAt = time.Now().Add(task.Backoff(g.abandoned, grid, overdue))
			g.lookIn(0)
		}
	})
}

// Status is a member's own view of the group.
type Status struct {
	Term    uint64
	Leader  ids.Device // zero if unknown
	Leading bool
	Awake   bool
	// Hung says that the disk is long overdue with a write of the log, so that no commit can count on this member.
	Hung bool
	// Seats is the configuration that the member has applied.
	Seats []*wire.Seat
	// ReadIndex, on a leader, covers every commit that anybody can know of. It may not have committed yet, or ever.
	ReadIndex uint64
}

// Status returns the member's view. An idle member may name a leader that has since died.
func (g *Group) Status() Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Status{
		Term: g.term, Leader: g.device(g.leader), Leading: g.leading, Awake: g.awake(), Seats: g.Config.GetSeats(),
		ReadIndex: g.readIndex(),
		Hung:      g.appendLate(timing.Search), // a disk that is only slow should delay commits, and not refuse them
	}
}

// appendLate reports whether the write that is under way has passed its deadline by so much.
func (g *Group) appendLate(by time.Duration) bool {
	return !g.appendDeadline.IsZero() && time.Since(g.appendDeadline) > by
}

// awake reports whether the strand is in use.
func (g *Group) awake() bool { return time.Since(g.active) < 2*overdue }
