package consensus

import (
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// maxAppliedBytes bounds the entries that are read to be applied at once.
const maxAppliedBytes = 8 << 20

func (g *Group) applySoon() {
	if g.Applied < min(g.commit, g.applicable) {
		g.applier.Kick()
	}
}

// applyCommitted is the applier's task, which alone changes Applied. No leader replaces the entries that it reads, and the
// log keeps them until they have been applied, so it needs no lock for that.
func (g *Group) applyCommitted() {
	g.mu.Lock()
	first, last, halted := g.Applied+1, min(g.commit, g.applicable), g.halted
	g.mu.Unlock()
	if halted || first > last {
		return
	}
	entries, err := g.Log.Entries(first, last+1, maxAppliedBytes)
	if err != nil {
		g.do(func() { g.haltUnread(err) })
		return
	}
	// A panic here is not the group's alone: the next group would go on with the same replica.
	config, err := g.Host.Apply(entries)
	g.do(func() {
		if err != nil {
			g.halt(Failed, err)
			return
		}
		if g.Applied += uint64(len(entries)); g.removal.index <= g.Applied {
			g.removal = removal{}
		}
		if config != g.Config {
			g.reconfigure(config)
		}
		g.applySoon()
		if g.isLeader() {
			g.maybeBeginTenure()
			g.arrangeSeats()
			g.restIfDone()
		}
	})
}

func (g *Group) reconfigure(config *wire.Config) {
	leaderVoted := g.votes(g.leader)
	g.tell() // while all are still seated
	g.Config = config
	g.noteSeats()
	g.joinPanel()
	if g.isLeader() {
		g.stir() // to go on with the next change
		g.reseated()
	} else if leaderVoted && !g.votes(g.leader) {
		// It was elected with its own removal in its log. It can't say that it has stepped down, since it is no longer heeded.
		g.loseLeader(Vacant)
		g.wanted = time.Now()
		g.lookIn(0)
	}
}
