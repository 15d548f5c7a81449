package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft asks for two things to follow a write, and here they are told apart.
//
// That the log has the entries is true at once, since it serves them from memory. Raft then lets committed ones be applied.
//
// Votes and acknowledgements are promises, and wait until the disk has this write and all before it. That includes a leader's
// acknowledgement to itself, so Raft commits only what a majority has synced, and the leader need not be among them.
//
// So an entry may be applied, and its verdicts sent, before this member's disk has it. That is safe: the entry is on the
// disks of a majority, so every later leader has it. If this member crashes it is like any voter that lags. A fresh read
// waits for the commit index, which is past the entry before a verdict leaves. And the replica syncs the log before it
// shows a state or saves pages, so no restart takes a reader back.

const (
	// maxUnsynced bounds the writes that wait for a slow disk. Raft resends whatever is dropped.
	maxUnsynced = 4096
	// A write is taken to have hung after hungAfter, plus the time that a slow disk needs for its bytes.
	hungAfter         = 3 * overdue / 2
	slowDiskBytesPerS = 10 << 20
	// maxSlowness bounds the further time that is allowed for slow disks.
	maxSlowness = 8 * overdue
)

// writes is what the group has added to the log, and doesn't know to be durable.
type writes struct {
	// unsynced is in the order of its marks.
	unsynced []write
	// hurried is the highest mark for which a sync has been asked without delay.
	hurried uint64
	// The disk has had the unsynced writes to itself since appendBegan. appendDeadline is zero exactly if there are none.
	appendBegan, appendDeadline time.Time
	// slowness is what a write may take beyond the usual, going by the last. It can wait for another's sync before its own.
	slowness time.Duration
}

type write struct {
	mark  uint64
	bytes int
	// first is the index of its first entry, or else of the log's last.
	first uint64
	// promises are what Raft may say once the log is durable up to mark.
	promises []*raftpb.Message
}

// store adds to the log what Raft wants written. A commit index alone can wait for the next entries.
func (g *Group) store(m *raftpb.Message) {
	w := write{first: min(g.last, g.last+1-uint64(len(m.GetEntries()))), promises: m.GetResponses()}
	var taken *raftpb.Message
	// On a disk that is far behind, applying waits too. That bounds what a leader adds to the backlog.
	if last := len(w.promises) - 1; last >= 0 && w.promises[last].GetType() == raftpb.MsgStorageAppendResp && !g.Log.Backlogged() {
		taken, w.promises = w.promises[last], w.promises[:last]
	}
	saved := g.Log.State()
	term, vote := saved.GetTerm(), saved.GetVote()
	if m.Term != nil {
		term, vote = m.GetTerm(), m.GetVote()
	}
	switch {
	case len(m.GetEntries()) > 0 || term != saved.GetTerm() || vote != saved.GetVote():
		for _, e := range m.GetEntries() {
			w.bytes += len(e.GetData())
		}
		// Every entry up to the commit index is in the log already, or among these.
		w.mark = g.Log.Add(m.GetEntries(), newHardState(term, vote, g.commit))
		g.await(w)
	case len(g.unsynced) == 0:
		g.routeAll(w.promises)
	case len(w.promises) > 0:
		w.mark = g.unsynced[len(g.unsynced)-1].mark
		g.unsynced = append(g.unsynced, w)
	}
	if taken != nil {
		g.route(taken)
	}
}

// newHardState makes one allocation, where a literal would make four.
func newHardState(term, vote, commit uint64) *raftpb.HardState {
	h := &struct {
		raftpb.HardState
		term, vote, commit uint64
	}{term: term, vote: vote, commit: commit}
	h.Term, h.Vote, h.Commit = &h.term, &h.vote, &h.commit
	return &h.HardState
}

func (g *Group) await(w write) {
	g.unsynced = append(g.unsynced, w)
	if len(g.unsynced) == 1 {
		g.startWriteClock(time.Now())
	}
	slack := g.syncSlack()
	if slack == 0 {
		g.hurried = w.mark
	}
	g.Log.Flush(w.mark, slack, g.syncer)
}

func (g *Group) startWriteClock(now time.Time) {
	g.appendBegan, g.appendDeadline = now, now.Add(hungAfter)
	for _, w := range g.unsynced {
		g.appendDeadline = g.appendDeadline.Add(time.Duration(w.bytes) * time.Second / slowDiskBytesPerS)
	}
}

// syncSlack is how long a write may wait to share a sync. A leader's own copy is not needed before a follower's answer
// has come, and on a server some other strand is about to sync anyway. If the answer comes sooner, [Group.hurry] ends the wait.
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

// hurry has a leader's entries up to an index synced now, since a commit may be waiting for nothing else.
func (g *Group) hurry(index uint64) {
	needed := func(w write) bool { return w.mark > g.hurried && w.first <= index }
	if slices.ContainsFunc(g.unsynced, needed) {
		g.hurried = g.unsynced[len(g.unsynced)-1].mark
		g.Log.Flush(g.hurried, 0, g.syncer)
	}
}

// keepPromises releases the votes and acknowledgements that have become durable.
func (g *Group) keepPromises() {
	durable, err := g.Log.Durable()
	g.do(func() {
		if err != nil {
			g.halt(Failed, err)
			return
		}
		kept := 0
		for ; kept < len(g.unsynced) && g.unsynced[kept].mark <= durable; kept++ {
			g.routeAll(g.unsynced[kept].promises)
		}
		if kept == 0 {
			return
		}
		now := time.Now()
		g.slowness = min(2*now.Sub(g.appendBegan), maxSlowness)
		g.unsynced, g.appendDeadline = slices.Delete(g.unsynced, 0, kept), time.Time{}
		if len(g.unsynced) > 0 {
			g.startWriteClock(now)
		} else if cap(g.unsynced) > 2 {
			g.unsynced = nil // an idle strand keeps little
		}
	})
}

func (g *Group) routeAll(messages []*raftpb.Message) {
	for _, m := range messages {
		g.route(m)
	}
}
