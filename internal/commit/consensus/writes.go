package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The log serves entries from memory as soon as they have been added, so committed ones can be applied at once.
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
	// applicable is the last index that may be applied. It is the log's last, unless the disk is far behind.
	applicable uint64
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
	// first and last are the indexes of its entries, or else both that of the log's last.
	first, last uint64
	// promise, unless zero, may be said once the log is durable up to mark.
	promise rpc
}

// save adds the term and vote to the log, with entries that replace any from the first one's index on.
// A commit index alone can wait for the next entries.
func (g *Group) save(entries []*raftpb.Entry) { g.saveWith(entries, g.commit) }

func (g *Group) saveWith(entries []*raftpb.Entry, commit uint64) {
	for _, e := range entries {
		g.last, g.lastTerm = e.GetIndex(), e.GetTerm()
		g.removal.note(e)
	}
	w := write{bytes: dataBytes(entries), first: min(g.last, g.last+1-uint64(len(entries))), last: g.last}
	// On a disk that is far behind, applying waits too. That bounds what a leader adds to the backlog.
	if !g.Log.Backlogged() {
		g.letApply(g.last)
	}
	w.mark, g.unsaved = g.Log.Add(entries, g.term, g.vote, commit), false
	g.await(w)
}

func (g *Group) saveVote() {
	if g.unsaved {
		g.save(nil)
	}
}

func (g *Group) letApply(index uint64) {
	waited := g.applicable < g.commit
	if g.applicable = max(g.applicable, index); waited {
		g.applySoon()
	}
}

// promise has a vote or an acknowledgement kept once all that this member has decided so far is durable.
func (g *Group) promise(m rpc) {
	if g.saveVote(); len(g.unsynced) == 0 {
		g.keep(m)
	} else if last := &g.unsynced[len(g.unsynced)-1]; last.promise.to == none {
		last.promise = m
	} else {
		g.unsynced = append(g.unsynced, write{mark: last.mark, first: g.last, promise: m})
	}
}

// keep sends a promise that is durable, or counts it if it is to this member itself.
func (g *Group) keep(m rpc) {
	if g.noteSynced(m); m.to != g.Seat {
		g.transmit(m, nil)
	} else if !g.isLeaversVote(m) {
		g.obey(m, nil)
	}
}

func (g *Group) await(w write) {
	g.unsynced = append(g.unsynced, w)
	if len(g.unsynced) == 1 {
		g.startWriteClock(g.now)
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
	for p := range g.others {
		if p.votes {
			slack = min(slack, g.Liveness.paths.Delay(p.device)/4)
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
		for ; kept < len(g.unsynced) && g.unsynced[kept].mark <= durable; kept++ { // keeping one may add another
			w := g.unsynced[kept]
			if g.letApply(w.last); w.promise.to != none {
				g.keep(w.promise)
			}
		}
		if kept == 0 {
			return
		}
		g.slowness = min(2*g.now.Sub(g.appendBegan), maxSlowness)
		if g.unsynced, g.appendDeadline = dropFirst(g.unsynced, kept), (time.Time{}); len(g.unsynced) > 0 {
			g.startWriteClock(g.now)
		}
	})
}
