package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// maxQueuedAppends bounds what waits for a slow disk. Raft resends whatever is dropped.
	maxQueuedAppends = 4096
	// A write is taken to have hung after hungAfter, plus the time that a slow disk needs for its bytes.
	hungAfter         = 3 * overdue / 2
	slowDiskBytesPerS = 10 << 20
	// maxSlowness bounds the further time that is allowed for slow disks.
	maxSlowness = 8 * overdue
)

// storage is the Log as Raft wants it. Raft calls it under the group's lock.
type storage struct{ g *Group }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	saved := s.g.Log.State()
	hard := &raftpb.HardState{Term: new(saved.GetTerm()), Vote: new(saved.GetVote()), Commit: new(max(saved.GetCommit(), s.g.Applied))}
	if saved.GetLastTerm() > saved.GetTerm() {
		// The log came from a feed or a copy, so this seat has cast no vote in its last term.
		hard.Term, hard.Vote = new(saved.GetLastTerm()), new(none)
	}
	return hard, s.confState(), nil
}

func (s storage) confState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, seat := range s.g.Config.GetSeats() {
		if seat.GetVoting() {
			state.Voters = append(state.Voters, seat.GetId())
		} else {
			state.Learners = append(state.Learners, seat.GetId())
		}
	}
	return state
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.g.Log.Entries(lo, hi, maxBytes)
}
func (s storage) Term(index uint64) (uint64, error) { return s.g.Log.Term(index) }
func (s storage) LastIndex() (uint64, error)        { return s.g.Log.State().GetLastIndex(), nil }
func (s storage) FirstIndex() (uint64, error)       { return s.g.Log.State().GetBaseIndex() + 1, nil }

// Snapshot only names the first index from which the log can bring a member on. Its receiver never steps it.
// If this device was fed leaps before it voted, that is the first whole entry after them.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	saved := s.g.Log.State()
	index := saved.GetBaseIndex()
	if saved.GetLeaptTo() > index {
		index = saved.GetLeaptTo() + 1
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}, nil
}

// store gives the appender what Raft wants written. A commit index alone can wait for the next entries.
func (g *Group) store(m *raftpb.Message) {
	if len(m.GetEntries()) == 0 && len(g.toAppend) == 0 && g.appendDeadline.IsZero() {
		if saved := g.Log.State(); m.Term == nil || m.GetTerm() == saved.GetTerm() && m.GetVote() == saved.GetVote() {
			g.deliver([]*raftpb.Message{m})
			return
		}
	}
	g.toAppend = append(g.toAppend, m)
	g.appender.Kick()
}

// appendQueued writes everything that is waiting with one sync, and only then releases votes and acknowledgements.
func (g *Group) appendQueued() {
	var queued []*raftpb.Message
	var commit uint64
	var slack time.Duration
	g.do(func() {
		// Every entry up to the commit index is in the log already, or among these.
		queued, commit, g.toAppend = g.toAppend, g.commit, nil
		slack = g.syncSlack()
		var size int64
		for _, m := range queued {
			for _, e := range m.GetEntries() {
				size += int64(len(e.GetData()))
			}
		}
		g.appendDeadline = time.Now().Add(hungAfter + time.Duration(size)*time.Second/slowDiskBytesPerS)
	})
	began, wrote := time.Now(), false
	err := task.Guard(func() error {
		entries, hard := g.unsaved(queued)
		if wrote = hard != nil; !wrote {
			return nil
		}
		hard.Commit = &commit
		return g.write(entries, hard, slack)
	})
	g.do(func() {
		if g.appendDeadline = (time.Time{}); wrote {
			g.slowness = min(2*time.Since(began), maxSlowness)
		}
		if err != nil {
			g.halt(Failed, err)
			return
		}
		g.deliver(queued)
	})
}

// syncSlack is how long a write may wait to share a sync. A leader's own copy is not needed before a follower's answer
// has come, and on a server some other strand is about to sync anyway. A write can wait twice: for the one before it too.
func (g *Group) syncSlack() time.Duration {
	const least, most = 2 * time.Millisecond, 20 * time.Millisecond
	if !g.leading || g.voters() == 1 {
		return 0
	}
	slack := most
	for _, seat := range g.Config.GetSeats() {
		if seat.GetVoting() && seat.GetId() != g.Seat {
			slack = min(slack, g.Liveness.paths.Delay(g.devices[seat.GetId()])/4)
		}
	}
	if slack < least {
		return 0
	}
	return slack
}

// unsaved returns what the log lacks of some appends. The state is nil if it lacks nothing.
func (g *Group) unsaved(queued []*raftpb.Message) ([]*raftpb.Entry, *raftpb.HardState) {
	saved := g.Log.State()
	hard := &raftpb.HardState{Term: new(saved.GetTerm()), Vote: new(saved.GetVote())}
	var entries []*raftpb.Entry
	for _, m := range queued {
		if m.Term != nil {
			hard = &raftpb.HardState{Term: m.Term, Vote: m.Vote}
		}
		if added := m.GetEntries(); len(added) > 0 {
			for len(entries) > 0 && entries[len(entries)-1].GetIndex() >= added[0].GetIndex() {
				entries = entries[:len(entries)-1]
			}
			entries = append(entries, added...)
		}
	}
	if len(entries) == 0 && hard.GetTerm() == saved.GetTerm() && hard.GetVote() == saved.GetVote() {
		return nil, nil
	}
	return entries, hard
}

func (g *Group) write(entries []*raftpb.Entry, hard *raftpb.HardState, slack time.Duration) error {
	if err := g.Log.Append(entries, hard); err != nil {
		return err
	}
	return g.Log.SyncWithin(slack)
}

func (g *Group) deliver(done []*raftpb.Message) {
	for _, m := range done {
		for _, response := range m.GetResponses() {
			g.route(response)
		}
	}
}

func (g *Group) applyQueued() {
	var queued []*raftpb.Message
	g.do(func() { queued, g.toApply = g.toApply, nil })
	var entries []*raftpb.Entry
	for _, m := range queued {
		entries = append(entries, m.GetEntries()...)
	}
	if len(entries) == 0 {
		return
	}
	var config *wire.Config
	err := task.Guard(func() (err error) {
		config, err = g.Host.Apply(entries)
		return err
	})
	g.do(func() {
		if err == nil {
			err = g.applied(entries, config)
		}
		if err != nil {
			g.halt(Failed, err)
			return
		}
		g.deliver(queued)
		g.flush()
		g.maybeBeginTenure()
		g.arrangeSeats()
		g.restIfDone()
	})
}

func (g *Group) applied(entries []*raftpb.Entry, config *wire.Config) error {
	g.Applied = entries[len(entries)-1].GetIndex()
	if config == g.Config {
		return nil
	}
	g.Config = config
	g.noteSeats()
	leaderLeft := false
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChange {
			change := new(raftpb.ConfChange)
			if err := proto.Unmarshal(e.GetData(), change); err != nil {
				return err
			}
			g.node.ApplyConfChange(change)
			leaderLeft = leaderLeft || change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == g.role.Lead
		}
	}
	if g.isLeader() {
		g.stir() // to go on with the next change
	} else if leaderLeft && !g.votes(g.role.Lead) {
		// It was elected with its own removal in its log. It can't say that it has stepped down, since it is no longer heeded.
		g.loseLeader()
		g.wanted = time.Now()
		g.lookIn(0)
	}
	return nil
}

// raftLogger keeps Raft's chatter at the debug level.
type raftLogger struct{ log *slog.Logger }

func (l raftLogger) printf(level slog.Level, format string, v []any) {
	if ctx := context.Background(); l.log.Enabled(ctx, level) {
		l.log.Log(ctx, level, "raft", "detail", fmt.Sprintf(format, v...))
	}
}

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (l raftLogger) Info(v ...any)                    { l.Infof("%v", v) }
func (l raftLogger) Infof(format string, v ...any)    { l.printf(slog.LevelDebug, format, v) }
func (l raftLogger) Warning(v ...any)                 { l.Warningf("%v", v) }
func (l raftLogger) Warningf(format string, v ...any) { l.printf(slog.LevelInfo, format, v) }
func (l raftLogger) Error(v ...any)                   { l.Errorf("%v", v) }
func (l raftLogger) Errorf(format string, v ...any)   { l.printf(slog.LevelError, format, v) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
