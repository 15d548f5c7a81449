package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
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
	entries, err := s.g.Log.Entries(lo, hi, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		err = readError{err}
	}
	return entries, err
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

// readError is a failure of the disk, which Raft reports by panicking with it.
type readError struct{ cause error }

func (e readError) Error() string { return "read the log: " + e.cause.Error() }

// unlessFromDisk keeps a failed read from being reported as a panic, which would mean a bug.
func unlessFromDisk(err error) error {
	if p, ok := errors.AsType[*task.PanicError](err); ok {
		if failed, ok := p.Value.(readError); ok {
			return failed
		}
	}
	return err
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
	// A panic here is not the group's alone: the next group would go on with the same replica.
	config, err := g.Host.Apply(entries)
	g.do(func() {
		if err == nil {
			err = g.applied(entries, config)
		}
		if err != nil {
			g.halt(Failed, err)
			return
		}
		for _, m := range queued {
			g.routeAll(m.GetResponses())
		}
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
	g.joinPanel()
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
