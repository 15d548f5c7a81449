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
	"math"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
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

// none is no seat.
const none = raft.None

// Log is the group's durable log.
type Log interface {
	State() *wire.LogState
	Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	// Add appends in memory, where the methods above find it at once. It returns a mark, which is higher than any before.
	Add(entries []*raftpb.Entry, hard *raftpb.HardState) (mark uint64)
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
	Takes([]*raftpb.Entry) bool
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
	Term   uint64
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

	mu       sync.Mutex
	node     *raft.RawNode
	halted   bool
	role     raft.SoftState
	term     uint64
	last     uint64 // the last index, on disk or not
	lastTerm uint64 // of the entry there
	commit   uint64
	devices  map[uint64]ids.Device // by seat
	heard    hearings
	removal  removal

	toApply []*raftpb.Message

	// acknowledged is what this follower last told its leader that it has, unless a heartbeat has come since.
	acknowledged Position

	tenure  Tenure
	leading bool
	barrier uint64 // a tenure begins once this index is applied
	// held is the data of the entries that are to follow last, in this term. See [Group.Propose].
	held [][]byte

	effects
	writes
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
	g := &Group{Options: o, devices: map[uint64]ids.Device{}}
	g.syncer, g.applier, g.looker = o.NewTask(g.keepPromises), o.NewTask(g.applyQueued), o.NewTask(func() { g.do(g.look) })
	g.teller = o.NewTask(func() { g.do(g.tell) })
	g.emitted.L = &g.mu
	g.noteSeats()
	err := task.Guard(func() (err error) {
		g.node, err = raft.NewRawNode(&raft.Config{
			ID:                        o.Seat,
			ElectionTick:              2, // it is never ticked, but checks these
			HeartbeatTick:             1,
			Storage:                   storage{g},
			Applied:                   o.Applied,
			AsyncStorageWrites:        true,
			MaxSizePerMsg:             256 << 10,
			MaxCommittedSizePerReady:  8 << 20,
			MaxInflightMsgs:           512,
			MaxInflightBytes:          8 << 20,
			PreVote:                   true,
			StepDownOnRemoval:         true,
			DisableProposalForwarding: true,
			Logger:                    raftLogger{o.Logger},
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	status := g.node.BasicStatus()
	g.term, g.commit, g.last = status.GetTerm(), status.GetCommit(), o.Log.State().GetLastIndex()
	if err := g.findRemoval(); err != nil {
		return nil, err
	}
	g.lastTerm = o.Log.State().GetLastTerm()
	g.joinPanel()
	if o.Unsynced != 0 {
		g.do(func() { g.await(write{mark: o.Unsynced}) })
	}
	return g, nil
}

func (g *Group) flush() {
	for !g.halted && g.node.HasReady() {
		ready := g.node.Ready()
		if n := len(ready.Entries); n > 0 {
			g.last, g.lastTerm = ready.Entries[n-1].GetIndex(), ready.Entries[n-1].GetTerm()
			g.removal.note(ready.Entries)
		}
		if ready.HardState != nil {
			if ready.GetTerm() > g.term {
				g.terms, g.termBegan = g.terms+1, time.Now()
			}
			g.term, g.commit = ready.GetTerm(), ready.GetCommit()
		}
		if ready.SoftState != nil {
			g.changeRole(*ready.SoftState)
		}
		for _, m := range ready.Messages {
			g.route(m)
		}
	}
}

func (g *Group) changeRole(role raft.SoftState) {
	if role.Lead != g.role.Lead && role.Lead != none {
		g.Logger.Info("new leader", "leader", g.devices[role.Lead].Short(), "term", g.term)
		g.endContest(role.Lead)
	}
	led := g.isLeader()
	g.role, g.leadership, g.held = role, leadership{}, nil
	g.endTenure()
	switch {
	case g.isLeader():
		g.suspect = none
		g.endCandidacy()
		g.stir()
	case led && g.awake():
		g.wanted = time.Now()
		g.lookIn(0)
	}
}

func (g *Group) isLeader() bool { return g.role.RaftState == raft.StateLeader }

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
	if g.leading || g.halted || !g.isLeader() || g.Applied < g.barrier || g.handingOver() {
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
	g.leading, g.tenure = true, Tenure{Term: g.term, serial: g.tenure.serial + 1}
	g.changeIndex = min(g.changeIndex, g.Applied) // a later one was overwritten
	tenure := g.tenure
	g.later(func() { g.Host.Lead(tenure) })
}

// Propose appends data to the log and returns its index. The entry there is this one if it has the tenure's term.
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
		} else if !g.propose(data) {
			g.endTenure()
			g.lookIn(0)
			return
		}
		index, err, g.abandoned = next, nil, 0
	})
	return index, err
}

func (g *Group) propose(data []byte) bool {
	if g.node.Propose(data) != nil {
		return false
	}
	g.stir()
	g.proposed = g.active
	g.panel.Worked(g.active, g.devices[g.Seat])
	return true
}

// proposeHeld runs before a tenure begins, and after each entry has been applied. Raft takes no proposal during a handover.
func (g *Group) proposeHeld() {
	if len(g.held) == 0 || g.halted || g.changeIndex > g.Applied || g.handingOver() {
		return
	}
	held := g.held
	g.held = nil
	for _, data := range held {
		if !g.propose(data) {
			g.stepDown() // or another entry could take the index in this term
			return
		}
	}
	g.flush()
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

// Receive takes a message from a device that the caller knows to be a storage member.
func (g *Group) Receive(from ids.Device, m *wire.Peer) {
	var message *raftpb.Message
	if len(m.GetRaft()) > 0 {
		if message = Decode(m); !acceptable(message) {
			return
		}
	}
	g.do(func() {
		if message == nil && m.GetAwaited() {
			g.hearOfReader(from)
		}
		switch {
		case message != nil:
			g.spareIfAsked(m, message)
			if message.GetType() == raftpb.MsgAppResp && g.devices[message.GetFrom()] == from {
				g.noteAwaited(message.GetFrom(), m.GetAwaited())
			}
			g.repairing = message.GetReject() || message.GetType() == raftpb.MsgHeartbeatResp
			g.step(from, message)
			g.repairing = false
		case m.GetChallenge() != nil:
			g.hearChallenge(from, m.GetChallenge())
		case m.GetEndorse() != nil:
			g.endorse(from, m.GetEndorse())
		case m.GetPing():
			g.pinged(from)
		case m.GetNotLeading() && g.role.Lead != none && from == g.devices[g.role.Lead]:
			g.loseLeader()
			g.look()
		case m.GetNotLeading() && g.suspect != none && from == g.devices[g.suspect]:
			g.suspect = none
			g.look()
		}
		if g.isLeader() && !g.halted {
			g.arrangeSeats()
		}
	})
}

func acceptable(m *raftpb.Message) bool {
	if m.GetTerm() == 0 || m.GetFrom() == none || raft.IsLocalMsgTarget(m.GetFrom()) {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeatResp:
		return len(m.GetContext()) == 0
	case raftpb.MsgApp:
		return consecutive(m)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}

// consecutive reports whether an append's entries follow one another. Raft assumes so, and can loop for ever if not.
func consecutive(m *raftpb.Message) bool {
	last := Position{m.GetLogTerm(), m.GetIndex()}
	for _, e := range m.GetEntries() {
		if e.GetIndex() != last.Index+1 || e.GetIndex() == 0 || e.GetTerm() < last.Term {
			return false
		}
		last = Position{e.GetTerm(), e.GetIndex()}
	}
	return last.Term <= m.GetTerm() && last.Index < math.MaxUint64
}

func (g *Group) step(from ids.Device, m *raftpb.Message) {
	if m.GetTo() != g.Seat && m.GetType() == raftpb.MsgHeartbeat {
		// The leader may spend all its pings of this node on the device's old seat, and must not take it for dead.
		g.post(from, link.Urgent, new(wire.Peer))
	}
	owner, known := g.devices[m.GetFrom()]
	if m.GetTo() != g.Seat || (known && owner != from) {
		return
	}
	if !known {
		g.devices[m.GetFrom()] = from
	}
	g.heard.note(m.GetFrom())
	switch kind := m.GetType(); {
	case kind == raftpb.MsgSnap:
		// Pages travel outside Raft, from whichever peer has time. The group opens again on the new state.
		if m.GetSnapshot().GetMetadata().GetIndex() > g.commit {
			g.halt(Behind, errors.New("the leader's log starts after this member's ends"))
		}
		return
	case kind == raftpb.MsgHeartbeat && m.GetTerm() >= g.term && m.GetCommit() > g.last:
		g.halt(Forgetful, fmt.Errorf("this member acknowledged entry %d but its log ends at %d", m.GetCommit(), g.last))
		return
	case kind == raftpb.MsgApp && g.contradicts(m):
		g.halt(Diverged, errors.New("the leader's log lacks commits that this member has applied"))
		return
	case g.isLeader() && m.GetTerm() == g.term && (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat):
		g.stepDown() // a voter that was rolled back has voted twice, and Raft's two leaders would ignore each other
		return
	case g.belowFloor(m), g.isLeaversVote(m):
		return
	case kind == raftpb.MsgPreVote && g.vetoes(m), kind == raftpb.MsgPreVoteResp && g.yielded && !m.GetReject():
		return
	case kind == raftpb.MsgApp && len(m.GetEntries()) > 0 && (len(g.unsynced) > maxUnsynced || g.Log.Backlogged() || g.holdsStill(m) || !g.Host.Takes(m.GetEntries())):
		// The leader sends them again when it next calls.
	case kind == raftpb.MsgVoteResp && m.GetTerm() == g.term:
		// Raft would lead on the others' votes alone, before its own term is durable. After a crash it could then win that
		// term again, and write other entries in it. So their votes wait for the disk, as its own does.
		g.store(&raftpb.Message{Responses: []*raftpb.Message{m}})
		g.flush()
	default:
		_ = g.node.Step(m) // fails only for a response from outside the configuration
		g.flush()
	}
	switch {
	case g.halted:
	case g.isLeader():
		if m.GetType() == raftpb.MsgAppResp && m.GetIndex() > g.commit {
			g.hurry(m.GetIndex())
		}
		if m.GetType() == raftpb.MsgAppResp && m.GetIndex() == g.last {
			g.Liveness.answered(from, g.proposed)
			g.restIfDone()
		}
	case m.GetFrom() == g.role.Lead && m.GetTerm() == g.term:
		g.heardLeader(m)
		g.standIfBacked(g.word)
	case g.role.Lead == none && time.Since(g.wanted) < timing.Pursuit:
		g.lookIn(beat)
	}
}

func (g *Group) route(m *raftpb.Message) {
	switch to := m.GetTo(); to {
	case raft.LocalAppendThread:
		g.store(m)
	case raft.LocalApplyThread:
		g.toApply = append(g.toApply, m)
		g.applier.Kick()
	case g.Seat:
		g.stepOwn(m)
	default:
		g.send(m)
	}
}

func (g *Group) send(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || !g.holdsBack(m) {
		g.transmit(m)
	}
}

func (g *Group) transmit(m *raftpb.Message) {
	device, known := g.devices[m.GetTo()]
	if !known || g.belowFloor(m) {
		return
	}
	if m.GetType() == raftpb.MsgHeartbeat && g.seconds(m.GetTo()) {
		m.Commit = nil // it may lack what it is counted for
	}
	out := Message{To: device, Peer: &wire.Peer{Raft: wire.Append(nil, m)}, Lane: link.Urgent}
	if m.GetType() != raftpb.MsgApp && m.GetType() != raftpb.MsgAppResp {
		out.Deadline = g.expiry(device)
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		if g.absent(m.GetTo()) {
			return // it is called later, and then sent what it lacks
		}
		// The news of a commit has no answer on which the network's acknowledgement could ride.
		out.Lane, out.Unhurried = link.Steady, len(m.GetEntries()) == 0 && g.commit == g.last && g.leading
		if len(m.GetEntries()) > 0 {
			out.After = Position{m.GetTerm(), m.GetIndex()}
		}
	case raftpb.MsgHeartbeat:
		out.Lane = link.Early
	case raftpb.MsgAppResp:
		// Raft answers the news of each commit with the acknowledgement that it has already sent.
		// If that one was lost, the leader sends a heartbeat. One of no index is something else: it deposes an outdated leader.
		if !m.GetReject() && m.GetIndex() > 0 && g.acknowledged == (Position{m.GetTerm(), m.GetIndex()}) {
			return
		}
		if g.acknowledged = (Position{}); !m.GetReject() {
			g.acknowledged = Position{m.GetTerm(), m.GetIndex()}
		}
	case raftpb.MsgHeartbeatResp:
		g.acknowledged = Position{}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.answeredCandidate(m)
	case raftpb.MsgPreVote:
		g.claim, out.Lane = Position{m.GetLogTerm(), m.GetIndex()}, link.Early
	case raftpb.MsgSnap:
		g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // go on probing until the member is back
	default:
	}
	g.decide(effect{message: out})
}

// Status is a member's own view of the group.
type Status struct {
	Term    uint64
	Leader  ids.Device // zero if unknown
	Leading bool
	Awake   bool
	// Hung says that the disk is long overdue with a write of the log, so that no commit can count on this member.
	Hung bool
	// Commit is the commit index, and Seats the configuration that the member has applied.
	Commit uint64
	Seats  []*wire.Seat
}

// Status returns the member's view. An idle member may name a leader that has since died.
func (g *Group) Status() Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Status{
		Term: g.term, Leader: g.devices[g.role.Lead], Leading: g.leading, Awake: g.awake(), Commit: g.commit, Seats: g.Config.GetSeats(),
		Hung: g.appendLate(timing.Search), // a disk that is only slow should delay commits, and not refuse them
	}
}

// appendLate reports whether the write that is under way has passed its deadline by so much.
func (g *Group) appendLate(by time.Duration) bool {
	return !g.appendDeadline.IsZero() && time.Since(g.appendDeadline) > by
}

// awake reports whether the strand is in use.
func (g *Group) awake() bool { return time.Since(g.active) < 2*overdue }
