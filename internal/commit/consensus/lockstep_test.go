package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// twin is one member twice over: this package's Raft, and etcd's library. Both are given the same events.
type twin struct {
	*member
	theirs  *raft.RawNode
	storage *raft.MemoryStorage
	// promises are what the library will say after the next sync, and sent is what it has said since the last comparison.
	promises, sent []*raftpb.Message
	unsynced       bool
	toApply        []*raftpb.Message
	acknowledged   Position
}

// lockstep is a group of twins on a network that loses, repeats and reorders.
type lockstep struct {
	*testing.T
	random  *rand.Rand
	twins   []*twin
	network [][]byte
	seen    map[string]int
	// committed has the term of each entry that any member has applied.
	committed map[uint64]uint64
	// compacts has the members drop applied entries, so that those who lag must copy.
	compacts bool
}

func TestRaftAgreesWithEtcdsLibraryAtEveryStep(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(120) {
		l := &lockstep{T: t, random: rand.New(rand.NewPCG(seed, 1)), seen: seen, committed: map[uint64]uint64{}, compacts: seed >= 60}
		config := new(wire.Config)
		for seat := range 1 + seed%5 {
			config = changed(config, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(seat + 1)})
		}
		for seat := range uint64(5) {
			w := &twin{member: &member{trio: new(trio), memoryLog: newMemoryLog(), device: ids.Device{byte(seat + 1)}}}
			l.twins = append(l.twins, w)
			l.start(w, seat+1, 1, config)
		}
		for step := range 2000 {
			if l.compare(l.act()); t.Failed() {
				t.Fatalf("with seed %d, at step %d", seed, step)
			}
		}
	}
	for _, event := range []string{"elected", "replaced", "refused", "MsgTimeoutNow", "ConfChangeAddNode", "ConfChangeAddLearnerNode", "ConfChangeRemoveNode", "copied"} {
		if seen[event] < 10 {
			t.Errorf("too little was tried: %v", seen)
		}
	}
}

func changed(config *wire.Config, c *raftpb.ConfChange) *wire.Config {
	seats := slices.DeleteFunc(slices.Clone(config.GetSeats()), func(s *wire.Seat) bool { return s.GetId() == c.GetNodeId() })
	if device := (ids.Device{byte(c.GetNodeId())}); c.GetType() != raftpb.ConfChangeRemoveNode {
		seats = append(seats, &wire.Seat{Id: c.GetNodeId(), Device: device[:], Voting: c.GetType() == raftpb.ConfChangeAddNode})
	}
	var voters []ids.Device
	for _, s := range seats {
		if s.GetVoting() {
			voters = append(voters, ids.Device(s.GetDevice()))
		}
	}
	return &wire.Config{Seats: seats, Councils: []*wire.Council{council.New(0, 0, voters...)}}
}

func (l *lockstep) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

// openIdle opens a group in which no task ever runs, so that only the test makes anything happen.
func (m *member) openIdle(seat, applied uint64, config *wire.Config, log Log) (err error) {
	turns := loop.New()
	turns.Close()
	idle := turns.NewTask(nil)
	idle.Close()
	m.group, err = Open(Options{
		Seat: seat, Applied: applied, Config: config, Log: log, Host: m, NewTask: func(func()) *loop.Task { return idle },
		Liveness: NewLiveness(m), Vitals: m.monitor(turns), Elections: new(Elections), Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		m.group.now = time.Now()
	}
	return err
}

// start opens both halves on the member's log.
func (l *lockstep) start(w *twin, seat, applied uint64, config *wire.Config) {
	l.must(w.openIdle(seat, applied, config, w.member))
	seats := new(raftpb.ConfState)
	for _, s := range config.GetSeats() {
		if s.GetVoting() {
			seats.Voters = append(seats.Voters, s.GetId())
		} else {
			seats.Learners = append(seats.Learners, s.GetId())
		}
	}
	*w = twin{member: w.member, storage: raft.NewMemoryStorage()}
	saved := w.State()
	l.must(w.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &saved.BaseIndex, Term: &saved.BaseTerm, ConfState: seats}}))
	l.must(w.storage.Append(w.entries[saved.GetBaseIndex():]))
	l.must(w.storage.SetHardState(&raftpb.HardState{Term: new(max(w.hard.GetTerm(), 1)), Vote: new(w.hard.GetVote()), Commit: &applied}))
	var err error
	w.theirs, err = raft.NewRawNode(&raft.Config{
		ID: seat, ElectionTick: 2, HeartbeatTick: 1, Storage: w.storage, Applied: applied, AsyncStorageWrites: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxFlights, MaxInflightBytes: maxFlightBytes, PreVote: true, StepDownOnRemoval: true,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)},
	})
	l.must(err)
}

// act makes one thing happen to a twin, and returns that.
func (l *lockstep) act() *twin {
	if len(l.network) > 0 && l.random.IntN(10) < 6 {
		return l.deliver()
	}
	w := l.twins[l.random.IntN(len(l.twins))]
	switch g, chance := w.group, l.random.IntN(200); {
	case l.compacts && chance >= 190 && g.Applied > max(w.base, 1):
		w.base = g.Applied
		_, err := w.storage.CreateSnapshot(w.base, nil, nil)
		l.must(errors.Join(err, w.storage.Compact(w.base)))
	case chance < 3:
		g.campaign(false)
		l.must(w.theirs.Campaign())
	case chance < 5:
		g.loseLeader(Vacant)
		l.must(w.theirs.ForgetLeader())
	case chance < 6:
		l.start(w, g.Seat, g.Applied, g.Config)
	case chance < 7: // it hears of a term before it is asked for its vote
		l.network = slices.Insert(l.network, 0, (&rpc{kind: raftpb.MsgHeartbeatResp, to: g.Seat, from: g.Seat%5 + 1, term: g.term + 1}).appendTo(nil, nil))
		other := l.twins[l.random.IntN(len(l.twins))].group
		l.network = append(l.network, (&rpc{kind: raftpb.MsgTimeoutNow, to: other.Seat, from: 1, term: other.term}).appendTo(nil, nil))
	case chance < 50:
		l.apply(w)
	case chance < 130 && g.isLeader():
		l.actAsLeader(w)
	default:
		w.sync()
	}
	return w
}

func (l *lockstep) deliver() *twin {
	i := l.random.IntN(min(len(l.network), 1+l.random.IntN(8)))
	theirs := new(raftpb.Message)
	l.must(proto.Unmarshal(l.network[i], theirs))
	if n := len(theirs.GetEntries()); n > 0 && l.random.IntN(4) == 0 { // as if they had not all fitted
		theirs.Entries = theirs.Entries[:l.random.IntN(n)]
	}
	m, entries, _ := decodeRPC(wire.Append(nil, theirs))
	if l.random.IntN(20) == 0 {
		l.network = append(l.network, l.network[i])
	}
	l.network = slices.Delete(l.network, i, i+1)
	w := l.twins[m.to-1]
	if m.kind == raftpb.MsgSnap { // pages travel outside Raft, and the group opens again on them
		if donor := l.twins[m.from-1]; m.at.Index > w.group.commit {
			l.seen["copied"]++
			w.copyFrom(donor.memoryLog, donor.group.Applied)
			if term := w.State().GetLastTerm(); term > w.hard.GetTerm() {
				w.hard = &raftpb.HardState{Term: &term}
			}
			l.start(w, m.to, donor.group.Applied, donor.group.Config)
		}
	} else if l.random.IntN(10) > 0 {
		end, led := w.group.end(), w.group.isLeader()
		w.group.obey(m, entries)
		_ = w.theirs.Step(theirs) // it refuses an answer from outside the group
		for event, happened := range map[string]bool{
			m.kind.String(): true, "elected": !led && w.group.isLeader(), "replaced": !w.group.holds(end), "refused": m.kind == raftpb.MsgAppResp && m.reject,
		} {
			if happened {
				l.seen[event]++
			}
		}
	}
	return w
}

func (l *lockstep) actAsLeader(w *twin) {
	g, seat := w.group, 1+l.random.Uint64N(uint64(len(l.twins)))
	switch chance := l.random.IntN(20); {
	case chance < 6:
		for p := range g.others {
			g.heartbeat(p.seat)
			commit := min(w.theirs.Status().Progress[p.seat].Match, w.theirs.BasicStatus().GetCommit())
			w.sent = append(w.sent, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: &p.seat, From: &g.Seat, Term: &g.term, Commit: &commit})
		}
	case g.handingOver:
		g.handingOver = false
		w.theirs.TransferLeader(g.Seat)
	case chance < 8 && g.votes(seat) && seat != g.Seat:
		g.transfer(seat)
		w.theirs.TransferLeader(seat)
	case chance < 12 && g.Applied >= max(g.changeIndex, g.firstOwn) && (g.voters() > 1 || seat != g.Seat):
		change := &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &seat}
		if p := g.participant(seat); g.votes(seat) {
			change.Type = raftpb.ConfChangeRemoveNode.Enum()
		} else if p != nil && p.seated {
			change.Type = raftpb.ConfChangeAddNode.Enum()
		}
		g.changeIndex = g.last + 1
		g.extend(raftpb.EntryConfChange, wire.Append(nil, change))
		l.must(w.theirs.ProposeConfChange(change))
	default:
		data := fmt.Append(nil, l.random.Uint32())
		g.extend(raftpb.EntryNormal, data)
		l.must(w.theirs.Propose(data))
	}
}

func (w *twin) sync() {
	ours, theirs := w.group.unsynced, w.promises
	w.group.unsynced, w.promises, w.unsynced = nil, nil, false
	for _, write := range ours {
		if write.promise.to != none {
			w.group.keep(write.promise)
		}
	}
	w.route(theirs)
}

// apply applies the entries of one of the library's batches, one by one.
func (l *lockstep) apply(w *twin) {
	if len(w.toApply) == 0 {
		return
	}
	g, batch := w.group, w.toApply[0]
	w.toApply = w.toApply[1:]
	for _, e := range batch.GetEntries() {
		if term, known := l.committed[e.GetIndex()]; known && term != e.GetTerm() {
			l.Errorf("entry %d has committed in terms %d and %d", e.GetIndex(), term, e.GetTerm())
		}
		if g.Applied, l.committed[e.GetIndex()] = e.GetIndex(), e.GetTerm(); e.GetType() == raftpb.EntryConfChange {
			change := new(raftpb.ConfChange)
			l.must(proto.Unmarshal(e.GetData(), change))
			l.seen[change.GetType().String()]++
			w.theirs.ApplyConfChange(change)
			g.Config = changed(g.Config, change)
			if g.noteSeats(); g.isLeader() {
				g.reseated()
			}
		}
	}
	w.route(batch.GetResponses())
}

// route carries out what the library asks for.
func (w *twin) route(messages []*raftpb.Message) {
	for _, m := range messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			w.store(m)
		case raft.LocalApplyThread:
			w.toApply = append(w.toApply, m)
		case w.group.Seat:
			_ = w.theirs.Step(m) // it refuses its own answer once it has left
		default:
			w.sent = append(w.sent, m)
		}
	}
}

func (w *twin) store(m *raftpb.Message) {
	saved, _, _ := w.storage.InitialState()
	w.unsynced = w.unsynced || len(m.GetEntries()) > 0 || m.Term != nil && (m.GetTerm() != saved.GetTerm() || m.GetVote() != saved.GetVote())
	if _ = w.storage.Append(m.GetEntries()); m.Term != nil {
		_ = w.storage.SetHardState(&raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit})
	}
	for _, response := range m.GetResponses() {
		if w.unsynced && response.GetType() != raftpb.MsgStorageAppendResp {
			w.promises = append(w.promises, response)
		} else {
			w.route([]*raftpb.Message{response})
		}
	}
}

// compare checks that both halves have come to the same state and said the same, and sends that.
func (l *lockstep) compare(w *twin) {
	g := w.group
	g.removal = removal{} // the rules for a leaver are not the library's
	for g.saveVote(); w.theirs.HasReady(); {
		w.route(w.theirs.Ready().Messages)
	}
	ours, theirs := map[string]bool{}, map[string]bool{}
	if g.untold != nil {
		for _, e := range g.untold.effects {
			encoded, m := e.rpc.appendTo(nil, e.entries), new(raftpb.Message)
			l.must(proto.Unmarshal(encoded, m))
			l.network, ours[describe(m)] = append(l.network, encoded), true
		}
	}
	for _, m := range w.sent {
		if m.GetType() == raftpb.MsgSnap {
			w.theirs.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // the leader goes on asking until the member is back
		}
		repeated := m.GetType() == raftpb.MsgAppResp && !m.GetReject() && w.acknowledged == Position{m.GetTerm(), m.GetIndex()}
		if ours[describe(m)] || !repeated && g.participant(m.GetTo()) != nil {
			theirs[describe(m)] = true
		}
	}
	g.untold, w.sent, w.acknowledged = nil, nil, g.acknowledged

	status := w.theirs.BasicStatus()
	last, _ := w.storage.LastIndex()
	lastTerm, _ := w.storage.Term(last)
	saved := w.State()
	ours[fmt.Sprint([]raft.StateType{raft.StateFollower, raft.StatePreCandidate, raft.StateCandidate, raft.StateLeader}[g.role],
		g.leader, max(saved.GetTerm(), 1), saved.GetVote(), g.commit, saved.GetLastIndex(), saved.GetLastTerm())] = true
	theirs[fmt.Sprint(status.RaftState, status.Lead, status.GetTerm(), status.GetVote(), status.GetCommit(), last, lastTerm)] = true
	if !maps.Equal(ours, theirs) {
		l.Errorf("member %d has\n%v, and the library\n%v", g.Seat, ours, theirs)
	}
}

func describe(m *raftpb.Message) string {
	if m.GetType() == raftpb.MsgSnap {
		return fmt.Sprint(m.GetTo(), " must copy, in term ", m.GetTerm(), ", up to ", m.GetSnapshot().GetMetadata().GetIndex())
	}
	return raft.DescribeMessage(m, nil) + string(m.GetContext())
}

func FuzzRaftMessagesDecodeAsTheLibrarysDo(f *testing.F) {
	entries := append(oneEntry(raftpb.EntryNormal, Position{2, 6}, []byte("x")), oneEntry(raftpb.EntryConfChange, Position{3, 7}, nil)...)
	f.Add((&rpc{kind: raftpb.MsgApp, to: 1, from: 2, term: 3, at: Position{2, 5}, commit: 4}).appendTo(nil, entries))
	f.Add((&rpc{kind: raftpb.MsgAppResp, from: 2, term: 3, reject: true, hint: 9}).appendTo(nil, nil))
	f.Add((&rpc{kind: raftpb.MsgVote, from: 2, term: 3, chosen: true}).appendTo(nil, nil))
	f.Add((&rpc{kind: raftpb.MsgSnap, from: 2, term: 3, at: Position{Index: 8}}).appendTo(nil, nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, entries, ok := decodeRPC(encoded)
		theirs := new(raftpb.Message)
		if proto.Unmarshal(encoded, theirs) != nil {
			return
		} else if !ok {
			t.Fatal("it refused", theirs)
		}
		if err := proto.Unmarshal(m.appendTo(nil, entries), theirs); err != nil {
			t.Fatal(err)
		}
		again, more, _ := decodeRPC(wire.Append(nil, theirs))
		if again.kind != m.kind || again.at != m.at || again.commit != m.commit || len(more) != len(entries) || dataBytes(more) != dataBytes(entries) {
			t.Fatalf("%+v came back as %+v", m, again)
		}
	})
}
